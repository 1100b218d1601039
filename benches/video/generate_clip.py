#!/usr/bin/env python3
"""Generates a deterministic 10 s football-like clip in 1080p, using only ffmpeg's filters.

The clip has textured grass, lines, a crowd, 22 moving players, a camera that pans and zooms with
sub-pixel motion and motion blur, two cuts and sensor noise.
"""

import argparse
import random
import subprocess
from pathlib import Path

SCENE_WIDTH, SCENE_HEIGHT = 3840, 2160
CROWD_HEIGHT = 640
PLAYER_COUNT = 22


def build_stadium_graph() -> list[str]:
    """Returns the filter chains of the static background, with the output label `scene0`."""
    size = f"{SCENE_WIDTH}:{SCENE_HEIGHT}"
    stripes = [f"drawbox={x}:0:240:ih:black@0.12:fill" for x in range(0, SCENE_WIDTH, 480)]
    boxes = ["120:760:3600:1320", "120:760:1800:1320", "120:1060:560:720", "3160:1060:560:720"]
    lines = [f"drawbox={box}:white@0.85:8" for box in boxes]
    boards = [
        f"drawtext=text=TOLLBRIDGE {x}:x={x}:y={CROWD_HEIGHT + 8}:fontsize=56:fontcolor=white"
        f":box=1:boxborderw=14:boxcolor={'navy' if x % 1280 else 'darkred'}"
        for x in range(0, SCENE_WIDTH, 640)
    ]
    return [
        "color=0x3f8a3a:480x360:d=0.04,noise=c0s=7:all_seed=1,scale=1600:1200,"
        f"noise=c0s=9:all_seed=2,scale={size},{','.join(stripes + lines)}[grass]",
        "color=0x605860:520x64:d=0.04,format=yuv444p,noise=c0s=90:c1s=26:c2s=26:all_seed=3,"
        f"scale={SCENE_WIDTH}:{CROWD_HEIGHT}[crowd]",
        f"[grass][crowd]overlay,{','.join(boards)},loop=499:1,setpts=N/50/TB,fps=50[scene0]",
    ]


def build_player_graph(index: int, generator: random.Random) -> list[str]:
    """Returns the filter chains that draw player `index` onto `scene<index>`."""
    draw = generator.uniform
    shirt = "red" if index % 2 else "white"
    x = f"{draw(700, 3100)}+{draw(150, 420)}*sin({draw(0.4, 1.1)}*t+{draw(0, 6)})"
    y = f"{draw(950, 1750)}+{draw(60, 200)}*sin({draw(0.4, 1.3)}*t+{draw(0, 6)})"
    parts = ["12:0:16:18:tan", f"4:18:32:40:{shirt}", "7:58:26:16:black"]
    parts += ["7:74:9:32:tan", "24:74:9:32:tan"]
    body = ",".join(f"drawbox={part}:fill:replace=1" for part in parts)
    return [
        f"color=black@0:40x106:r=50:d=10,format=yuva420p,{body},"
        f"rotate='0.25*sin({draw(5, 11)}*t)':ow=90:oh=120:c=none[player{index}]",
        f"[scene{index}][player{index}]overlay='{x}':'{y}'[scene{index + 1}]",
    ]


def build_camera_graph(frame_rate: int) -> str:
    """Returns the filter chain of the camera, with a close shot from 4.3 s to 6.7 s."""
    time = "(in/50)"
    half_width = f"if(between({time},4.3,6.7),560,1050+130*sin(0.7*{time}))"
    center_x = f"(1920+680*sin(0.75*{time}))"
    center_y = f"if(between({time},4.3,6.7),1350,1080+90*sin(0.5*{time}))"
    corners = [
        f"x{index}='{center_x}+({x_scale})*{half_width}'"
        f":y{index}='{center_y}+({y_scale})*{half_width}'"
        for index, (x_scale, y_scale) in enumerate(
            [(-1.1, -0.6), (1.1, -0.6), (-0.9, 0.6), (0.9, 0.6)]
        )
    ]
    return (
        f"[scene{PLAYER_COUNT}]perspective={':'.join(corners)}:eval=frame,scale=1920:1080,setsar=1,"
        f"tmix=2:weights='1 4',framestep={50 // frame_rate},noise=c0s=2:c0f=t,format=yuv420p"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output", type=Path, help="the file to write, such as pitch.y4m")
    parser.add_argument("--frame-rate", type=int, choices=[25, 50], default=25)
    arguments = parser.parse_args()
    generator = random.Random(1)
    chains = build_stadium_graph()
    for index in range(PLAYER_COUNT):
        chains += build_player_graph(index, generator)
    graph = ";".join([*chains, build_camera_graph(arguments.frame_rate)])
    command = ["ffmpeg", "-v", "error", "-y", "-filter_complex_threads", "4"]
    subprocess.run([*command, "-filter_complex", graph, "-t", "10", arguments.output], check=True)


if __name__ == "__main__":
    main()

//! Chunks that are too late or too large.

use std::time::Instant;

use tollbridge_media::encoder::ChunkPlan;
use tollbridge_media::h264::LayerPayload;
use tollbridge_proto::LAYER_COUNT;

use super::support::*;

#[test]
fn missed_deadline_repeats_pictures_and_keeps_the_keyframes_and_the_layers() {
    let clip = render_clip("testsrc2=640x360:25", 8);
    let mut encoder = start_encoder(2);
    let (chunks, late_counts): (Vec<_>, Vec<_>) = (0..)
        .zip(&clip)
        .map(|(chunk, raw)| {
            let deadline = [2, 5].contains(&chunk).then(Instant::now);
            let plan = ChunkPlan { deadline, speed_level: 4, ..ChunkPlan::new(chunk, HEIGHT) };
            let (encoded, report) = encoder.encode_chunk(raw, &plan).unwrap();
            (encoded, report.late_picture_count)
        })
        .unzip();
    assert_eq!(late_counts, [0, 0, 5, 0, 0, 4, 0, 0]);
    assert_eq!(chunks[5].switch_mask, 0b11111);
    let stream = mux_chunks(&chunks, |_| LAYER_COUNT);
    let pictures = hash_pictures(DECODER, &stream);
    for repeats in [9..15, 25..30] {
        assert!(pictures[repeats.clone()].iter().all(|hash| *hash == pictures[repeats.start]));
    }
    let errors = measure_errors(&stream, &clip);
    assert!(
        [&errors[15..26], &errors[30..]].concat().iter().all(|&error| error < 12),
        "{errors:?}"
    );
}

/// Noise that sets in without a cut exceeds the prediction many times over.
#[test]
fn chunk_that_is_encoded_again_predicts_from_the_published_anchors() {
    let graph = "testsrc2=640x360:25,scroll=h=0.05,noise=alls=14:allf=t:enable='gte(n,40)'";
    let clip = scale_clip(&render_clip(graph, 10), 720);
    let chunks = encode_clip(&clip, |plan| plan.max_height = 720);
    let [before, after] = [7, 8].map(|chunk| {
        LayerPayload::parse(&chunks[chunk].payloads[LAYER_COUNT - 1]).unwrap().frames[0].qp
    });
    assert!(after >= before + 3, "the QP has gone from {before} to {after}");
    for encoded in &chunks {
        let counts = encoded.payloads.each_ref().map(|payload| count_coded_frames(payload));
        assert_eq!(counts[2..], [PICTURES_PER_CHUNK; 3], "chunk {}", encoded.chunk);
    }
    let errors = measure_errors(&mux_chunks(&chunks, |_| LAYER_COUNT), &clip);
    assert!(errors.iter().all(|&error| error < 80), "{errors:?}");
}

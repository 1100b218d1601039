// Embeds the player of the origin in `?origin=`, and logs its chunks and its status. Each report
// is `report:KIND:` and percent-encoded JSON, which neither browser's console escapes further.

const STATUS_INTERVAL_MS = 1000;
const POLL_INTERVAL_MS = 20;

/**
 * @param {"ready" | "chunk" | "status" | "ended"} kind
 * @param {unknown} value
 */
function logReport(kind, value) {
  console.log(`report:${kind}:${encodeURIComponent(JSON.stringify(value))};`);
}

function startPlayer() {
  const originUrl = new URLSearchParams(location.search).get("origin") ?? "";
  const player = document.createElement("tollbridge-player");
  const script = document.createElement("script");
  player.setAttribute("src", originUrl);
  player.setAttribute("sharing-consent", "granted");
  Object.assign(script, { type: "module", src: `${originUrl}player/tollbridge-player.js` });
  document.body.append(player, script);

  const readyTimer = setInterval(() => {
    if (!Reflect.get(player, "source")) return;
    clearInterval(readyTimer);
    logReport("ready", performance.now());
  }, POLL_INTERVAL_MS);
  setInterval(() => {
    const status = Reflect.get(player, "status");
    logReport(status?.phase === "ended" ? "ended" : "status", status ?? null);
  }, STATUS_INTERVAL_MS);
  addEventListener("tollbridge-chunk", (event) =>
    logReport("chunk", { ...Reflect.get(event, "detail"), arrival_ms: Date.now() }),
  );
}

startPlayer();

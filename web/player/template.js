// The element's shadow tree. The markup is constant: no text of a user or a source enters it.

const RETRY_INTERVAL_MS = 2000;

/** @param {string} paths */
const buildIcon = (paths) => `<svg viewBox="0 0 24 24" aria-hidden="true">${paths}</svg>`;

const LIMIT_OPTIONS = [
  '<option value="Infinity">None</option>',
  ...[100, 250, 500].map(
    (megabytes) => `<option value="${megabytes * 1e6}">${megabytes} MB</option>`,
  ),
  ...[1, 2, 5, 10].map(
    (gigabytes) => `<option value="${gigabytes * 1e9}">${gigabytes} GB</option>`,
  ),
].join("");

/** Arrow keys move within an element of class `row`, and between such elements. */
const MARKUP = `
<div id="stage" tabindex="0" role="group" aria-label="Video player" hidden>
  <video id="video" playsinline crossorigin="anonymous" tabindex="-1" aria-label="Live broadcast"></video>
  <div id="notice" class="row">
    <span class="spinner"></span>
    <div role="status"><strong id="notice-title"></strong><span id="notice-detail"></span></div>
    <button id="replay" class="filled" hidden>Watch the end again</button>
    <button id="reclaim" class="filled" hidden>Watch here</button>
  </div>
  <span id="badge"></span>

  <div id="cards">
    <div id="quota-notice" class="card row" role="alert" hidden>
      <p><strong>Upload quota reached.</strong> <span id="quota-detail"></span></p>
      <button id="quota-close" class="filled">OK</button>
    </div>
    <div id="sharing-question" class="card row" role="group" tabindex="-1" aria-labelledby="sharing-question-title" aria-describedby="sharing-question-detail" hidden>
      <p role="alert"><strong id="sharing-question-title"></strong> <span id="sharing-question-detail"></span></p>
      <button id="sharing-yes" class="filled"></button>
      <button id="sharing-no" class="filled"></button>
    </div>
    <div class="row"><button id="sound-prompt" class="filled" hidden>Turn sound on</button></div>
    <div id="sharing-notice" class="card row" role="group" aria-label="Sharing" hidden>
      <p role="status"><strong id="sharing-title"></strong> <span id="sharing-detail"></span></p>
      <button id="sharing-switch" role="switch"><span class="track"></span>Share with other viewers</button>
      <button id="mobile-data-switch" role="switch" hidden><span class="track"></span>Upload on mobile data</button>
      <div id="upload-row">
        <span id="uploaded"></span>
        <label><span>Daily limit</span><select id="upload-limit">${LIMIT_OPTIONS}</select></label>
      </div>
      <button id="sharing-close" class="filled">OK</button>
    </div>
  </div>

  <div id="controls">
    <div id="timeline" class="row">
      <input id="position" type="range" min="0" max="0" value="0" aria-label="Position" />
      <span id="shift-label"></span>
    </div>
    <div id="buttons" class="row">
      <button id="pause" aria-label="Pause" title="Pause or play (Space)">
        ${buildIcon('<path class="when-playing" d="M8 5v14M16 5v14" /><path class="when-paused" d="M7 5v14l12-7z" />')}
      </button>
      <button id="rewind" aria-label="Back 10 seconds" title="Back 10 seconds (←)">
        ${buildIcon('<path d="M5 7a9 9 0 1 1-2 6M4 3v4.5h4.5" /><text x="12" y="15.5">10</text>')}
      </button>
      <button id="forward" aria-label="Forward 10 seconds" title="Forward 10 seconds (→)">
        ${buildIcon('<path d="M19 7a9 9 0 1 0 2 6M20 3v4.5h-4.5" /><text x="12" y="15.5">10</text>')}
      </button>
      <button id="mute" aria-label="Mute" aria-pressed="false" title="Mute (M)">
        ${buildIcon('<path d="M4 9v6h4l5 4V5L8 9z" /><path class="when-unmuted" d="M16.5 9a4.5 4.5 0 0 1 0 6M19 6.5a8 8 0 0 1 0 11" /><path class="when-muted" d="m17 9.5 5 5m0-5-5 5" />')}
      </button>
      <input id="volume" type="range" min="0" max="1" step="0.05" value="1" aria-label="Volume" />
      <button id="live" class="filled" title="Back to live (L)" hidden>Back to live</button>
      <span id="summary"></span>
      <button id="sharing-toggle" aria-controls="sharing-notice" title="Sharing" hidden>
        ${buildIcon('<circle cx="6" cy="12" r="2.5" /><circle cx="18" cy="5.5" r="2.5" /><circle cx="18" cy="18.5" r="2.5" /><path d="m8.3 10.8 7.4-4M8.3 13.2l7.4 4" />')}
        <span id="sharing-label"></span>
      </button>
      <button id="panel-toggle" aria-label="Details" aria-controls="panel" aria-expanded="false" title="Details (D)">
        ${buildIcon('<path d="M4 7h9m4 0h3M4 17h3m4 0h9" /><circle cx="15" cy="7" r="2" /><circle cx="9" cy="17" r="2" />')}
      </button>
      <button id="fullscreen" aria-label="Full screen" title="Full screen (F)">
        ${buildIcon('<path d="M4 9V4h5M15 4h5v5M20 15v5h-5M9 20H4v-5" />')}
      </button>
    </div>
  </div>

  <aside id="panel" aria-label="Details" hidden>
    <header><h2>Details</h2><button id="panel-close" class="filled">Close</button></header>
    <section>
      <h2>Quality</h2>
      <ol id="layers" aria-label="Layers and their total rates"></ol>
      <dl>
        <dt>Playing</dt><dd id="played-layer">–</dd>
        <dt>Delay, encoder to screen</dt><dd id="delay">–</dd>
        <dt>Skipped</dt><dd id="skipped">–</dd>
        <dt>Received over</dt><dd id="transport">–</dd>
      </dl>
    </section>
    <slot name="settings"></slot>
    <section id="connection">
      <h2>Your connection</h2>
      <dl>
        <dt>Downlink, estimated</dt><dd id="downlink">–</dd>
        <dt>Uplink, estimated</dt><dd id="uplink">–</dd>
        <dt>Downloading</dt><dd id="download-rate">–</dd>
        <dt>Uploading</dt><dd id="upload-rate">–</dd>
        <dt>Uploaded in this run</dt><dd id="upload-total">–</dd>
        <dt>Stripes relayed to others</dt><dd id="child-count">–</dd>
      </dl>
      <table>
        <thead><tr><th>Parent</th><th>Layers</th><th>Hops</th><th>Lag</th></tr></thead>
        <tbody id="parents"></tbody>
      </table>
    </section>
  </aside>
</div>`;

/**
 * Gives `host` its shadow tree, which stays hidden until its style sheet has loaded.
 * @param {HTMLElement} host
 */
export function attachTemplate(host) {
  const root = host.attachShadow({ mode: "open" });
  root.innerHTML = MARKUP;
  const href = new URL("./tollbridge-player.css", import.meta.url).href;
  const link = Object.assign(document.createElement("link"), { rel: "stylesheet", href });
  const showStage = () => root.getElementById("stage")?.removeAttribute("hidden");
  link.onload = showStage;
  link.onerror = () => {
    showStage();
    setTimeout(() => root.prepend(link), RETRY_INTERVAL_MS);
  };
  root.prepend(link);
  return root;
}

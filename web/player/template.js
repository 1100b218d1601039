// The element's shadow tree. The markup is constant: no text of a user, a site or a source enters it.

import { updateChildren } from "./dom.js";
import { getText, isTextId } from "./texts.js";

const RETRY_INTERVAL_MS = 2000;

/** @param {string} paths */
const buildIcon = (paths) => `<svg viewBox="0 0 24 24" aria-hidden="true">${paths}</svg>`;

const LIMIT_OPTIONS = [
  '<option value="Infinity" data-text="none"></option>',
  ...[100, 250, 500].map(
    (megabytes) => `<option value="${megabytes * 1e6}">${megabytes} MB</option>`,
  ),
  ...[1, 2, 5, 10].map(
    (gigabytes) => `<option value="${gigabytes * 1e9}">${gigabytes} GB</option>`,
  ),
].join("");

/** Arrow keys move within an element of class `row`, and between such elements. */
const MARKUP = `
<div id="stage" tabindex="0" role="group" data-label="video_player" hidden>
  <video id="video" playsinline crossorigin="anonymous" tabindex="-1" data-label="live_broadcast"></video>
  <div id="notice" class="row">
    <span class="spinner"></span>
    <div role="status"><strong id="notice-title"></strong><span id="notice-detail"></span></div>
    <button id="replay" class="filled" hidden data-text="replay"></button>
    <button id="reclaim" class="filled" hidden data-text="watch_here"></button>
  </div>
  <span id="badge"></span>

  <div id="cards">
    <div id="quota-notice" class="card row" role="alert" hidden>
      <p><strong data-text="quota_title"></strong> <span id="quota-detail"></span></p>
      <button id="quota-close" class="filled" data-text="ok"></button>
    </div>
    <div id="sharing-question" class="card row" role="group" tabindex="-1" aria-labelledby="sharing-question-title" aria-describedby="sharing-question-detail" hidden>
      <p role="alert"><strong id="sharing-question-title"></strong> <span id="sharing-question-detail"></span></p>
      <button id="sharing-yes" class="filled"></button>
      <button id="sharing-no" class="filled"></button>
    </div>
    <div class="row"><button id="sound-prompt" class="filled" hidden data-text="turn_sound_on"></button></div>
    <div id="sharing-notice" class="card row" role="group" data-label="sharing" hidden>
      <p role="status"><strong id="sharing-title"></strong> <span id="sharing-detail"></span></p>
      <button id="sharing-switch" role="switch"><span class="track"></span><span data-text="sharing_switch"></span></button>
      <button id="mobile-data-switch" role="switch" hidden><span class="track"></span><span data-text="mobile_data_switch"></span></button>
      <div id="upload-row">
        <span id="uploaded"></span>
        <label><span data-text="daily_limit"></span><select id="upload-limit">${LIMIT_OPTIONS}</select></label>
      </div>
      <button id="sharing-close" class="filled" data-text="ok"></button>
    </div>
    <div id="quality-menu" class="card row" role="group" data-label="highest_quality" hidden></div>
  </div>

  <div id="controls">
    <div id="timeline" class="row">
      <input id="position" type="range" min="0" max="0" value="0" data-label="position" />
      <span id="shift-label"></span>
    </div>
    <div id="buttons" class="row">
      <button id="pause" data-title="pause_or_play">
        ${buildIcon('<path class="when-playing" d="M8 5v14M16 5v14" /><path class="when-paused" d="M7 5v14l12-7z" />')}
      </button>
      <button id="rewind" data-label="rewind" data-title="rewind" data-key="←">
        ${buildIcon('<path d="M5 7a9 9 0 1 1-2 6M4 3v4.5h4.5" /><text x="12" y="15.5">10</text>')}
      </button>
      <button id="forward" data-label="forward" data-title="forward" data-key="→">
        ${buildIcon('<path d="M19 7a9 9 0 1 0 2 6M20 3v4.5h-4.5" /><text x="12" y="15.5">10</text>')}
      </button>
      <button id="mute" data-label="mute" aria-pressed="false" data-title="mute" data-key="M">
        ${buildIcon('<path d="M4 9v6h4l5 4V5L8 9z" /><path class="when-unmuted" d="M16.5 9a4.5 4.5 0 0 1 0 6M19 6.5a8 8 0 0 1 0 11" /><path class="when-muted" d="m17 9.5 5 5m0-5-5 5" />')}
      </button>
      <input id="volume" type="range" min="0" max="1" step="0.05" value="1" data-label="volume" />
      <button id="live" class="filled" data-title="back_to_live" data-key="L" hidden data-text="back_to_live"></button>
      <span id="summary"></span>
      <button id="sharing-toggle" aria-controls="sharing-notice" data-title="sharing" hidden>
        ${buildIcon('<circle cx="6" cy="12" r="2.5" /><circle cx="18" cy="5.5" r="2.5" /><circle cx="18" cy="18.5" r="2.5" /><path d="m8.3 10.8 7.4-4M8.3 13.2l7.4 4" />')}
        <span id="sharing-label"></span>
      </button>
      <button id="quality-toggle" data-label="quality" aria-controls="quality-menu" data-title="quality" hidden>
        ${buildIcon('<rect x="2.5" y="5" width="19" height="14" rx="2" /><text x="12" y="15">HD</text>')}
      </button>
      <button id="panel-toggle" data-label="details" aria-controls="panel" aria-expanded="false" data-title="details" data-key="D">
        ${buildIcon('<path d="M4 7h9m4 0h3M4 17h3m4 0h9" /><circle cx="15" cy="7" r="2" /><circle cx="9" cy="17" r="2" />')}
      </button>
      <button id="fullscreen" data-label="full_screen" data-title="full_screen" data-key="F">
        ${buildIcon('<path d="M4 9V4h5M15 4h5v5M20 15v5h-5M9 20H4v-5" />')}
      </button>
    </div>
  </div>

  <aside id="panel" data-label="details" hidden>
    <header><h2 data-text="details"></h2><button id="panel-close" class="filled" data-text="close"></button></header>
    <section>
      <h2 data-text="quality"></h2>
      <ol id="layers" data-label="layer_rates"></ol>
      <dl>
        <dt data-text="playing"></dt><dd id="played-layer">–</dd>
        <dt data-text="delay"></dt><dd id="delay">–</dd>
        <dt data-text="skipped"></dt><dd id="skipped">–</dd>
        <dt data-text="received_over"></dt><dd id="transport">–</dd>
      </dl>
    </section>
    <slot name="settings"></slot>
    <section id="connection">
      <h2 data-text="your_connection"></h2>
      <dl>
        <dt data-text="downlink"></dt><dd id="downlink">–</dd>
        <dt data-text="uplink"></dt><dd id="uplink">–</dd>
        <dt data-text="downloading"></dt><dd id="download-rate">–</dd>
        <dt data-text="uploading"></dt><dd id="upload-rate">–</dd>
        <dt data-text="uploaded_total"></dt><dd id="upload-total">–</dd>
        <dt data-text="relayed_stripes"></dt><dd id="child-count">–</dd>
      </dl>
      <table>
        <thead><tr><th data-text="parent"></th><th data-text="layers"></th><th data-text="hops"></th><th data-text="lag"></th></tr></thead>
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
  renderLabels(root);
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

/**
 * Writes the texts that the markup names in its `data-` attributes.
 * @param {ShadowRoot} root
 */
export function renderLabels(root) {
  for (const element of root.querySelectorAll("[data-text], [data-label], [data-title]")) {
    const { text, label, title, key } = /** @type {HTMLElement} */ (element).dataset;
    if (isTextId(text)) updateChildren(element, [getText(text)]);
    if (isTextId(label)) element.setAttribute("aria-label", getText(label));
    if (isTextId(title)) element.setAttribute("title", getText(title) + (key ? ` (${key})` : ""));
  }
}

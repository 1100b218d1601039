// The script that a page embeds. It loads the element, and has no static import that could fail.

const RETRY_INTERVAL_MS = 2000;
const MAX_RETRY_INTERVAL_MS = 10_000;

/** A browser remembers the failed URLs, so each retry requests all modules in another directory. */
async function loadElement(retryCount = 0) {
  try {
    await import(`./${retryCount ? `retry-${retryCount}/` : ""}player-element.js`);
    // Firefox runs a truncated response, which may be empty or have a syntax error.
    if (!customElements.get("tollbridge-player")) throw new Error("player-element.js is truncated");
  } catch (error) {
    console.warn("the player did not load:", error);
    const delayMs = Math.min(RETRY_INTERVAL_MS * (retryCount + 1), MAX_RETRY_INTERVAL_MS);
    setTimeout(() => loadElement(retryCount + 1), delayMs);
  }
}

/** Passes the token of the URL of `/watch` to its player. A script of its own could fail to load. */
function applyToken() {
  const token = [location.hash, location.search]
    .map((part) => new URLSearchParams(part.slice(1)).get("token"))
    .find(Boolean);
  const player = document.querySelector("tollbridge-player[data-token-from-url]");
  if (token && player) player.setAttribute("token", token);
}

applyToken();
// A link that differs only in its fragment does not reload the page.
addEventListener("hashchange", applyToken);

// This is the newest browser feature that the player needs. Without it, the children show instead.
if ("timeout" in AbortSignal) loadElement();

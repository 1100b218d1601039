// The script that a page embeds. It loads the element, and has no static import that could fail.

const RETRY_INTERVAL_MS = 2000;
const MAX_RETRY_INTERVAL_MS = 10_000;

/** A browser remembers the failed URLs, so each retry requests all modules in another directory. */
async function loadElement(retryCount = 0) {
  try {
    await import(`./${retryCount ? `retry-${retryCount}/` : ""}player-element.js`);
  } catch (error) {
    // A browser that is too old for the modules throws a SyntaxError.
    if (!(error instanceof TypeError)) throw error;
    console.warn("the player did not load:", error);
    const delayMs = Math.min(RETRY_INTERVAL_MS * (retryCount + 1), MAX_RETRY_INTERVAL_MS);
    setTimeout(() => loadElement(retryCount + 1), delayMs);
  }
}

// This is the newest browser feature that the player needs. Without it, the children show instead.
if ("timeout" in AbortSignal) loadElement();

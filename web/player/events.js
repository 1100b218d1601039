// Events as promises.

/**
 * @param {EventTarget} target
 * @param {string} eventType
 * @param {AbortSignal} signal Rejects the promise.
 */
export function waitForEvent(target, eventType, signal) {
  return new Promise((resolve, reject) => {
    signal.throwIfAborted();
    const rejectWait = () => reject(signal.reason);
    const resolveWait = () => resolve(signal.removeEventListener("abort", rejectWait));
    signal.addEventListener("abort", rejectWait, { once: true });
    target.addEventListener(eventType, resolveWait, { once: true });
  });
}

// The native viewer's page: the player element on the local HTTP interface, with the limits form.

import { ExitWatcher } from "./exit-watcher.js";
import { LimitsForm } from "./limits-form.js";
import { TollbridgePlayer } from "./player-element.js";
import { viewerSource } from "./viewer-api.js";

const player = document.querySelector("tollbridge-player");
if (!(player instanceof TollbridgePlayer)) throw new Error("the browser cannot run the player");

const exitWatcher = new ExitWatcher();
const limitsForm = new LimitsForm();
player.addEventListener("statechange", () => {
  document.title = `${player.state.badge} · Tollbridge`;
});
player.source = {
  ...viewerSource,
  fetchStatus() {
    const requestedAtMs = performance.now();
    const request = viewerSource.fetchStatus();
    request.catch(() => null).then((status) => limitsForm.showLimits(status, requestedAtMs));
    return exitWatcher.resolveStatus(request);
  },
};

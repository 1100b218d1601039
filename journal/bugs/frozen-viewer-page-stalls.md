# The native viewer's page stalled after a tab freeze

- **Found by** a tester (a model), on real processes.
- **Symptom:** "Frozen" for 5 s, and then the history was discarded, in six of six freezes. A rewound page stayed "Paused".
- **Cause:** Chromium delivers no further byte of an open response after a freeze. Only the timeout for a stuck decoder reconnected,
  and it starts a new buffer.
- **Fix:** The page closes the response at `freeze`, and the next connection continues the buffer. The frozen time does not count toward that
  timeout. Rewound playback resumes like live playback.
- **Cost:** None.
- **Tests:** "a page that was frozen reconnects, and keeps its history" in `web/player/test/player.test.js`, and "a rewound tab plays on after
  the browser has frozen it" in `element.test.js`. They dispatch the events, since the test driver prevents a real freeze.

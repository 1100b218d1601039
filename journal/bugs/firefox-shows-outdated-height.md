# Firefox was said to show an outdated picture height (not reproduced)

- **Found by:** a developer (a model), who noted it in the manual without a scenario.
- **Attempts:** The page's figure was compared with the coded height of the displayed frame, five times a second, in Firefox 153 with real processes.
  In 40 changes between 360, 540 and 720 rows, the longest mismatch was 0.23 s, which is the page's interval of updates. Eleven changes in
  two earlier runs showed none either.
- **Result:** No change and no test. The manual no longer states it. Older versions of Firefox were not tried.

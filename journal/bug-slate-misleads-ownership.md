# A slate misleads the decision on whose source may end the broadcast (open)

Found by a tester, which is a model, on real processes at 73dcb91. The causes are from reading the code. No fix was tried, and no test shows them.

| Trigger | Effect | 6454434 | 5b53e60 |
|---|---|---|---|
| A slate is live when a split begins, and the main publisher goes live on the other side. A standby starts on the slate's side, and its `--duration` expires. | The match ends at the heal. | Passes | Fails |
| The slate takes over, and crashes together with one origin. The main publisher returns, and its `--duration` expires. | Nothing ends, and viewers stay `stalled`. | Passes | Passes |
| The main publisher pauses, the slate takes over, a split begins, and the main publisher resumes on the other side. The slate's `--duration` expires. | The match ends at the heal. | Fails | Fails |

Since ef4d82a, origins record a slate as the owner. Its statuses replace the main publisher's `OwnerRecord`, and mark an unreachable origin as
having no publisher. That causes the first two. ef4d82a stays, because each of the two lost ends that it fixed needed a simpler fault.

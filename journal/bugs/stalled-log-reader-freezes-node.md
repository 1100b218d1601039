# A stalled log reader froze every role

Found by a tester, which is a model, on real processes at 5b53e60.

- **Symptom:** With a full pipe behind standard error, the next log line stopped the media, `/health` and SIGTERM.
- **Cause:** The event loop wrote the log synchronously.
- **Fix:** Nodes log through the bounded queue of `tracing-appender`. The URL line and the last error wait at most 0.5 s. Other commands stay synchronous, so that a simulator's trace is complete.
- **Cost:** Lines beyond 4,096 unread ones are dropped, and so are those still queued at a crash. One more thread.
- **Test:** `node_answers_and_exits_while_its_log_is_not_read`.

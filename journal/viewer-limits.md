# Viewer limits: typed text, and restarts

## Problem

In 0.1.0 the page stored "2 Mbit" as 2 kbit/s and "5 GB" as 5 MB, because it had a number field and the
flags had two other parsers. Limits set on the page lived in memory, so a restart turned relaying back on.
`PATCH /limits` took `[false]`, because serde fills a derived struct from an array too.

## One parser

The page sends the typed text, and `tollbridge_node::quantity` reads it, as it does flags and the
configuration. Text has its own keys, `max_upload` and `upload_quota`: a key named `max_upload_kbps`
that holds "2 Mbit" would contradict its name, and would weaken the type check of the numeric form.

`bytesize`, which read sizes before, has no rates and no decimal comma, so it would have covered a quarter of
the job. The parser accepts its units, so stored configurations keep their meaning.

| Text | Reading | Why |
|---|---|---|
| `2 MB/s` | bytes | The convention that makes `2Mb/s` bits. |
| `2MB`, `2MBps`, `2M` as a rate | error | Often typed for megabits. Reading bytes would allow eight times the intended rate. |
| `5Gb` as a size | bytes | 0.1.0 read it so, and data allowances are not stated in bits. |
| `1,500 Mbit` | error | 1.5 or 1500, by locale. |
| `1.500 Mbit`, `1.500 GB` | 1.5 | 0.1.0 read it so, and 1500 is implausible for a viewer. |
| `1.500 kbit`, `1.500 MB` | error | Here the thousands reading is the plausible one, and 0.1.0 took the other. |
| `1,5` | error | Nobody means 1.5 kbit/s, but the default unit says so. |

The last two errors at first applied to the configuration too, so files that 0.1.0 opened stopped a node from
starting. Flags, variables and the configuration now read a single point as TOML does. The page keeps the
errors: its text is typed in the user's locale, and nothing stores it.

## Precedence

| Rule | Fails when |
|---|---|
| Flags win | A service with `max_upload` in its configuration loses the page's lower limit at each restart: the original fault. |
| Saved values win | `--no-relay` relays. |
| The later decision wins | The page raises a limit once, and the unchanged flag is exceeded from then on. |
| The stricter wins | A user raises `--max-upload`, and nothing happens. |
| **The stricter wins, unless the flag has changed since the save** | Chosen. A limit is loosened only by an action made after it was set. |

The file therefore records, beside each saved limit, the flag that was in force. It holds only patched
limits, so a flag given once is never made permanent.

A limit that cannot be saved still applies, and the response says so: refusing it would keep a viewer with
a full disk relaying. A damaged file stops the start, since ignoring it would drop the limits unnoticed.

The bytes counted against the quota are not saved. The quota has no period, so a saved count would end
relaying for all later matches.

## Which file

One file per user would make a second viewer, or a test, inherit another's limits. One file per stream would
drop a fan's limits with each new URL. So the viewer on the default address has one file for all streams, and
any other has one per stream and HTTP address.

Port 0 identifies nothing, so those viewers take the first file of a series that no running viewer has locked.
Locks are not used for fixed ports: a draining viewer closes its listener up to 1 s before it exits, and a
restart in that time would find its own file locked and start without limits.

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

So does a file that cannot be reached. The first version asked `Path::exists`, which answers false for a directory that
cannot be searched and for a dangling link, and the search for a free file on port 0 took any error for "none". Only
"no such file" and "not a directory" now mean that nothing was saved.

## The quota's count

At first the count was not saved, because the quota has no period and a saved count ends relaying for all later
matches. That protected the overlay at the fan's cost: a viewer that a service manager restarts spent the quota again
each time.

| Option | Assessment |
|---|---|
| A count per broadcast | A viewer cannot name the broadcast before an origin answers, and data plans span matches. |
| A calendar month | Plans renew on any day, so the default would be wrong for most. |
| Reset when the quota changes | Raising 5 GB to 6 GB would allow 11 GB. |
| **One count until the user resets it** | Chosen. It errs toward sending less, and the page says when relaying has stopped. |

The count has its own file. The previous release refuses an unknown key in the file of limits, and a periodic write
would undo a user's edit or deletion of it.

| When to write | Cost for 5 GB at 8 Mbit/s | After a crash |
|---|---|---|
| On exit only | 1 write | The whole run is lost. |
| Every second | 5,000 writes, and more for as long as the viewer runs | 1 s is lost. |
| Ahead of use, by 1 % | 100 writes | Each crash charges up to 50 MB that were not sent. |
| **At each 0.1 %, at the quota and on exit** | 1,000 writes | At most 5 MB and 1 s are lost. |

These rows are computed, and only the last was built.

## The lowest upload limit

Since the limit covers control traffic too, `2` typed for 2 Mbit/s starved the viewer's handshakes, and the page blamed
the firewall. Real processes on loopback, one origin, 60 s, three runs with 0, 8 and 9 further relays:

| Limit, kbit/s | Chunks played, of 295 | Layers at the end | Sent, kbit/s |
|---|---|---|---|
| 2 | 0 | 0 | 1 |
| 5 | 0 to 46 | 0 | 3 |
| 10 | 271 to 295 | 2 to 4 | 7 to 8 |
| 20 | 286 to 295 | 5 | 9 to 15 |
| 30 | 295 | 5 | 9 to 21 |
| 50 | 295 | 5 | 11 to 19 |

Loopback has no loss and no churn, so 30 is a lower bound. The minimum is 50 kbit/s, the uplink from which the checker
holds a viewer to promise 3. Exempting control traffic from the limit would have made the cap false again.

A flag or a variable with less is refused, because raising it would exceed what the user has just asked for. A saved limit
is raised with a warning: the page wrote it, and without a running viewer there is no page to correct it in. So is a
value in the configuration file. Refusing it was the first choice, and stopped viewers on files that a release had accepted.

## Which file

One file per user would make a second viewer, or a test, inherit another's limits. One file per stream would
drop a fan's limits with each new URL. So the viewer on the default address has one file for all streams, and
any other has one per stream and HTTP address.

Port 0 identifies nothing, so those viewers take the first file of a series that no running viewer has locked.
Locks are not used for fixed ports: a draining viewer closes its listener up to 1 s before it exits, and a
restart in that time would find its own file locked and start without limits.

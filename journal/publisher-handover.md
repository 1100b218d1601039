# Publisher handover

Revises [Several publishers](several-publishers.md). `docs/stream-format.md` has the rules.

## Problem
A check on real processes found four wrong answers in a protocol that had been tested only by example.

| Fault | Cause |
|---|---|
| Chunk 1 followed chunk 41 | A standby that restarted with an origin made a new timeline, and random epoch numbers decided. |
| `POST /end` answered 202, and the standby stayed on air | The end existed only as one signed chunk, which an outage or a takeover lost. |
| A frozen picture stayed on air beside a healthy standby | Publishers knew nothing of each other's health. |
| In a split, viewers downloaded five layers and played one | Only playout compared epochs. |

## Options
Unless a row has figures, it was rejected by reasoning.

| Question | Rejected | Why | Chosen |
|---|---|---|---|
| Which timeline wins? | The later stream time | A wall clock that is a year fast wins. | The older one, while it runs. |
| | The older one, always | An origin that kept a rehearsal's clock resets the match. | |
| Every server restarts with a wrong clock? | Only renumber at the viewer | Viewers that joined before and after would name every chunk differently. It is the [last resort](#renumbering). | Viewers report their time, which can replace only a timeline that has not settled. |
| | Wait for viewers before the first chunk | Every start loses 2 to 3 s of its feed. | |
| | Let viewers restore the timeline's identifier too | One of them could then replay an earlier broadcast. | |
| Whom does an end stop? | Those with the same broadcast number | Restarted origins count from 0 again, so an old end stops a new match. | Those that started before it, by ages on monotonic clocks. |
| Who signs the last chunk? | Whoever is live when it learns of the end | A standby from a split would sign it during the next broadcast, and end that one's viewers. | Only the publisher that got the request. Otherwise origins announce the last chunk. |
| How does an end survive a restart of every origin? | In the memory of publishers | The publisher exits after the 202, and a standby that was cut off went live again. | Each origin syncs it to a file before it answers. The event loop blocks for that one write, which needs no state between received and confirmed. |
| Which clock gives a stored end's age? | The monotonic clock alone | It restarts at a reboot, and too low an age ends the next broadcast. | The monotonic clock while the boot identifier is the same; otherwise the wall clock plus 10 s. |
| | The wall clock alone | Any step of it would change the age, even without a reboot. | |
| How does a healthier standby get on air? | The live publisher stops | Each switch costs 800 ms of skips, and is lost if the standby has just died. | The standby starts a greater epoch. With two keyframe chunks, takeovers for a frozen picture, a priority or a request have no skip in virtual time. |
| Health or priority first? | Priority | A preferred publisher with a frozen picture stays. | Health, except that priority 0 replaces no moving picture. Otherwise a slate would replace a match that lacks one layer. |
| Which neighbours are of another epoch? | Any whose advertisement differs | In a takeover all differ for a second, and every viewer would drop every parent. | Those whose epoch has coexisted with the viewer's for 2.5 s. |

## What each rule gains
Each rule was disabled alone, in `cargo test -p tollbridge-proto --test publishers`.

| Disabled | Random schedules that fail, of 500 | Example tests that fail |
|---|---|---|
| Seniority | 7 | 1 |
| The viewers' time | 26 | 2 |
| An end stops other publishers | 19 | 5 |
| An end is judged once | 0 | 1: an origin whose monotonic clock stood still ends the next broadcast |
| Takeover from a live publisher | 30 | 4 |
| The filter for other epochs | not checked | 1 |

The filter gains less than expected. Once the layer controller counts only playable stripes, it drops the foreign layers
and bids again. In seven of eight seeds the filter changed nothing, and in the eighth it cut the time at one layer from 10 s to 4 s.

## What the random schedules found
A schedule takes 7 ms with the simulator's cryptography, 20 ms steps and viewers of the base layer. The first 500 all passed,
which proved little: with seniority disabled they passed too, until the generator got an action that splits and restarts at once.

| Failures in 100,000 | Cause | Fix |
|---|---|---|
| 13 | A new timeline became final at an age of 2 s, even while every origin was down. | An origin settles it, by the chunks that it has carried. |
| 1 | Viewers that had just had a chunk pinged only every 2 s, and objected too late. | 14 chunks in place of 10. |
| 1 | A viewer refused the end, because the timeline of its one chunk never settled. | It converts the last chunk to its own clock. |
| about 25 | An older timeline that no origin had settled beat a settled one, and was then replaced in turn. | Settled counts before age. |
| about 17 | A viewer left a timeline that it had played, because its last answer predated the settling. | Playing settles it. |
| 1 | Two simultaneous ends replaced each other for ever, because clock drift made each look later. | Ends within 250 ms count as one. |
| 1, on new seeds | One viewer accepted a step of just under 2 s, another objected to it, and the step back was just over 2 s. | Viewers object to an unsettled timeline from 1 s on. |

Four kinds of failure were errors of the checker. Two of them narrowed a claim: a publisher that starts between an end and its last
chunk may be ended too, and a restored timeline is junior to one that started before it in a split.

## Renumbering
With the rules above, numbers still jumped at a viewer that was cut off or paused while servers lost the clock, and at one that
joined the junior side of a split. No rule for servers removes that: if both sides of a split have viewers and their clocks differ
by an hour, one side's signed numbers must change by 18,000 when it heals.

| Option | Assessment |
|---|---|
| Fill a forward step with skips, and wait out a backward one | A wall clock that is a year wrong costs 158 million lines, or a year without a picture. |
| Servers move to the latest clock that any viewer reports | Any viewer could move a running clock, and the others would have the forward step. |
| End the response | The reader reconnects and sees the same jump. |
| Renumber, and keep `epoch` | Two viewers would show different bytes for one `epoch` and `chunk`. |
| **Renumber, shift `epoch` equally, and add the signed pair** | Chosen. A reader that compares by `epoch` and `chunk` sees an epoch that it does not know, and never a conflict. |

The test network now asserts consecutive numbers and unique identities for every line of every test. The former conditions for
a jump remain as conditions for renumbering, so it cannot hide a reset of the clock.

## Limits
Whoever holds most of an origin's viewer sessions, or 32, in the first 3 s of a new
timeline can choose its first number. The first rule needed no majority, and the hostile-neighbour test moved a clock with one message.

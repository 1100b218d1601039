# Consent to share

At 767cf0d a page shared from its first packet, and showed a notice with a switch and an OK button. Other fans had its address
before the notice could be read, and nothing capped or counted its uploads. A phone counted as unmetered unless its browser said
otherwise, which Safari and Firefox never do.

## Where "only the operator's servers" is enforced

| Option | Result |
|---|---|
| The WebSocket, as for a fan who had switched sharing off | It needs no code in the core. But every page now starts without consent, so each would hold one of an origin's 8,192 public connections, lose its session at the answer, and never reach a server that speaks only UDP. Native viewers and the simulator would have no such mode. |
| A transport with `connects_viewers: false` | It stops offers and dials. A viewer on UDP would still request dial-backs, which give its address to two strangers, and would answer handshakes and probes. |
| **`ViewerLimits::is_servers_only`** | It holds on every transport, and changes within a session. |

The viewer does not depend on the origin for what it sends. Its endpoint closes the sessions to viewers, drops a handshake that completes
afterwards, and discards every datagram of the session layer whose destination is no server. That one filter covers initiations, punches,
refusals, cookies and probe answers, those that were queued before the change too. A key counts as a server's if the directory does not
classify it as a viewer's, so further kinds of servers need no change here.

What others learn depends on the origins. The viewer advertises an empty set of transports, which the wire format already had, and sends it to
every origin at a change. An origin then has no route to offer, forwards no introduction, and asks it for no dial-back. Offers that are
under way at a withdrawal cannot be recalled.

Two rules of the overlay assumed that a viewer can find other suppliers:

- A viewer with an unmet need and few suppliers changed its origin once per horizon, to be introduced to other relays. Without consent that
  is a permanent state at a full origin, and each change is a DTLS handshake, so the rule no longer applies to it.
- An origin ranked only WebSocket sessions below the overlay's base layer. Viewers without consent could otherwise fill it, and keep out
  the relays that would serve everyone else. They now rank the same.

## The question

The picture never waits for the answer. The two buttons have one size and style, and no key answers by being repeated: Enter starts
the sound and focuses the question, not a button. A browser that blocks sound needs a click anyway, so the two answers replace that button.
The mute button still starts the sound without an answer. How many fans answer, and how, has not been measured.

A peer always starts without consent, and the player then passes the current choice. That removes the race in which a tab that was
loading missed a change.

## Stored answers

| Saved value | Meaning now | Reason |
|---|---|---|
| `off`, by 767cf0d | Declined | It was a deliberate switch. |
| `on`, by 767cf0d | Unanswered | Closing or merely toggling the notice saved it, while sharing was the default. |
| `granted` | Agreed | A tab that still runs 767cf0d reads it as off, which is the safe side. |

With blocked or full storage, a site's `granted` would override a refusal at the next reload. `sessionStorage` and cookies are blocked
together with `localStorage`, and `history.state` belongs to the site's router. So a consent counts beyond the page only where a refusal
could be saved, and other tabs hear of an unsaved answer over a `BroadcastChannel`.

## `/watch`

A URL parameter would let any link consent for the fan who follows it. The origin's flag writes the attribute into the page instead.

## Phones

Only Chromium reports the link's type. A mobile device on any other link than Wi-Fi or Ethernet uploads only after an answer to a text that named
mobile data. It is stored apart from the general answer, because that may have been given on Wi-Fi, or by the site. Refusing it keeps the
page receiving from other viewers: treating it as a full refusal would move every such phone to the origins for no gain to its fan.

## The limit

A limit per page load would restart at each reload, and multiply with the tabs. The count is per site and day. Each page writes a key of its own,
because hidden tabs run their timers at the same instants and would overwrite each other's additions to one key. The core gets
the remainder as its quota, so it hands its children over in time even when the page's timers are throttled.

# Sessions

Figures marked *measured* come from the `session_cost` example on a shared machine under heavy
load, so ratios are more reliable than times. The rest is computed or reasoned.

## The problem

WireGuard's design nearly fits, but it assumes a wall clock, configured peers and 32 bytes of
overhead. Here clocks are untrusted, anyone may connect, origins restart with the same key and no
memory, and the datagram budget leaves 24 bytes.

## An 8-byte header

WireGuard's header has a type (4), an index (4) and a counter (8). The type became one bit of the
index, and the counter has 31 bits, which 180 s of key life cannot exhaust below 12 million packets
a second. The index contains the table slot, so the receive path needs no hash map. That leaves only
15 random bits, so nothing may rely on an index being secret: responses and cookies echo the
initiation's 16-byte `mac1` instead. The header serves as the nonce, which authenticates it without
associated data.

snow's transport state copies between two buffers, and allocates when the output is shorter than the
ciphertext. The layer takes the raw keys after the handshake and calls ring in place.

## Handshake replay without a clock

| Option | Verdict |
|---|---|
| WireGuard's timestamp | A restarted origin or a viewer has no trusted time. |
| A persistent counter | Needs a disk write at each start, and state for every key ever seen. |
| Change nothing until a transport packet confirms the keys | Chosen. A replay costs one handshake and an entry that expires. |

Confirmation alone cannot tell a rekey from a restart, and the caller must know the difference. A
random incarnation per session does. A new key takes its table slot, and so its incarnation, at the
initiation. With a separate table for unconfirmed handshakes, a `connect` during the remote peer's
handshake would have announced a second incarnation and looked like a restart.

Retransmissions repeat the same bytes. With a new ephemeral key each time, as in WireGuard, a round
trip over 150 ms would invalidate the first response, and an origin with a backlog would do up to
four handshakes per viewer.

## Simultaneous open

Ignoring the initiation of the lesser key is simplest, but fails when only that direction works, as
with a symmetric NAT. Both sides therefore always respond, and the key order decides only which of
two completed handshakes is used for sending.

## Rekeying

Keeping the previous keys until the next rekey would nearly double the memory of a session, as the
two AES key schedules are most of it. They are dropped once an echo returns under the new keys.

The first version discarded any unconfirmed handshake after 5 s. A test with a 20 s outage that
starts right after the response failed: the initiator had switched keys, and its next packet drew a
reset. An unconfirmed rekey now lives for 60 s.

## Stateless reset

| Option | Verdict |
|---|---|
| QUIC's token, a MAC of the connection identifier | Unsafe here. A slot has only 32,768 indices, so an attacker could collect every token of a free slot in advance. |
| Echo the tag of the offending packet | The sender would have to store the tags of recent packets. |
| An unauthenticated hint that starts a handshake | Reopens sessions that the peer closed on purpose, at the price of a handshake. |
| A MAC of the index and the remote address | Chosen. A token is only ever sent to the address that it can affect. |

The price is a control message with a new token after an address change. It is sent once; if it is
lost, the caller's liveness timeout replaces the reset until the next rekey.

## Tokens

A bearer token shown in the handshake could be reused by every neighbour. Binding the token to the
session key at issue would need a call to the broadcaster at each start, because viewers have a new
key each time. So the token contains a holder key, which signs the session key. Nodes without a
token send zeros of the same length, which keeps every response smaller than its initiation.

## Handshake cost

Each side does four X25519 multiplications and one key generation. Microseconds per responder
handshake, *measured* in alternating runs with 100 nodes:

| X25519 | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Montgomery ladder | 356 | 352 | 286 |
| Edwards form, vectorized (chosen) | 230 | 274 | 239 |

At 240 µs, 1,000 joins a second take a quarter of a core, and 15,000 take 3.6 s. A stampede of that
size passes the rate limits with one extra round trip, and the simulator admits it, but one real
origin cannot compute it in a second. Not tried: assembly X25519 from aws-lc, which adds a large C
build, and a pool of handshake threads, which needs an asynchronous interface.

## Timers

A timer wheel would be O(1), but needs periodic ticks or a scan to find the next deadline. A session
sets a handful of timers per two minutes and data packets set none, so an ordered set with one entry
per session was chosen, with its minimum cached.

## The simulated suite

The goal was a few nanoseconds per packet. *Measured*: 35 ns to seal and open in one session, and
1,030 ns when each packet picks one of 800,000 links at random, where cache and TLB misses
dominate. The fields that a packet needs are in the table slot and the rest is boxed, so the figure
in a simulation depends mostly on how many packets of one peer are processed together.

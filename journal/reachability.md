# Keeping a node reachable

Four faults of 0.1.0, each reproduced on real processes, left a node unusable until someone intervened.

## Names

Names were resolved once. An origin that moved was lost, and a failed lookup at boot was fatal.

`OriginResolver` repeats the system's `getaddrinfo`. A DNS library would give the TTL, but would bypass the
host's name service configuration, such as mDNS and VPN resolvers. Without a TTL the interval follows the need:
2 s, but 30 s at a viewer that an origin serves, since viewers are many and need only one origin.

- A failed lookup keeps the last addresses, so a DNS outage does not become an outage of the stream.
- All addresses of a name are tried, up to four per family. With only the first, one dead record hid a live one.
- The start waits up to 1 s for all names. Passing each answer on as it arrives is simpler, but every viewer
  would then dial the origin whose name resolves first.

## Reply addresses

A socket bound to `[::]` sends from the address that the route selects. An origin published at a secondary
address answered from its primary one, and the viewer's stateful firewall dropped the answer.

One socket per local address would need interface monitoring. Carrying the local address through the protocol
core would tie the core to UDP. So the socket remembers the `IP_PKTINFO` or `IPV6_PKTINFO` address of each
peer's latest datagram. Two generations of at most 65,000 entries bound the memory, and an active peer renews its
entry with each datagram.

A remembered source harms a laptop whose route changes. Entries therefore last 1 to 2 s on an ephemeral port, and 60
to 120 s on a fixed one, where an origin may write first to a quiet viewer ([since revised](bugs/fixed-port-keeps-dead-source-address.md)). If the address has left the host,
the send fails and is repeated without it. For IPv6 that error is `EINVAL`, which `quinn-udp` 0.6 takes for a
driver without segmentation offload, so the socket state is created again.

## HTTP connections

All clients shared 64 connections, and a streaming response has no end, so 64 stalled readers blocked `/health`.

A write timeout alone does not help: with no feed nothing is written, and a reader of digests takes minutes to fill
its socket buffers. It would also disconnect a paused player for no gain. Instead readers and other connections have
128 slots each, and a new client evicts the connection of its own kind that has been stalled longest. A reader
that keeps up is never evicted; when all 128 do, the next gets 503.

A reader's lag is the time since the server last polled its body and found nothing. That covers a stalled reader
and a slow one. Logging at the first `slow_reader` skip would miss the stalled one, which never reads that far.

## Failed writes

`keygen` wrote its files one by one and never replaces a file, so a full disk left files that blocked the retry. It now
flushes all contents to temporary files, renames them without replacement, and removes them after any error,
including a failure to print the URL. Renaming a whole directory would be atomic, but `--output` may exist
and hold other files.

A kill between the first rename and the last still blocked the retry. The files are now staged in a hidden
directory with a manifest of their digests, and the next run removes the unchanged files of a set whose staging
directory still holds one. A marker that is deleted after the last rename was rejected: a kill just before that
deletion leaves a usable stream, whose keys a later run would destroy. Hard links would need no digests, but
FAT has none. A kill after the last rename leaves a complete stream, with its URL in `stream.url`.

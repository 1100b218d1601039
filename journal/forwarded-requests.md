# Control requests behind a local proxy

## Problem
The HTTP interface accepts changes only from the node's own host. An operator who publishes the dashboard through a
reverse proxy on that host makes every client local, so anybody could send `POST /end`.

## Options
| Option | Assessment |
|---|---|
| Trust the address in `X-Forwarded-For` | A client can supply the header, and proxies differ in whether they replace it. |
| A secret for control requests | It covers every proxy, but breaks each documented command and script, and the player's page needs a way to get it. |
| A second port or a Unix socket for control | The same break, and a browser cannot use a Unix socket. |
| **Refuse a change that shows any sign of a proxy** | Chosen. Reads and direct requests work as before. |

## Result
The header test alone misses the commonest set-up. With nginx 1.22 in front of a publisher, `GET /metrics` always got 200:

| Configuration | Sign | `POST /end` |
|---|---|---|
| No proxy | | 202 |
| `proxy_pass` alone | HTTP/1.0, and no header | 403 |
| With `proxy_http_version 1.1` and `X-Forwarded-For` | The header | 403 |
| With `proxy_http_version 1.1` alone | None | 202 |

The last row cannot be told from a local program, and neither can an SSH tunnel. The manual tells the operator to add the
header or to pass only `GET`.

## A safe default for the last row
None exists while the documented `curl -X POST http://127.0.0.1:7482/end` works, because a TCP forwarder delivers a remote
client's copy of that request unchanged, from a loopback address. These were rejected by reasoning:

| Option | Why not |
|---|---|
| Accept only `Host: 127.0.0.1` or `localhost` for changes | nginx sends the address in `proxy_pass` by default, and a remote client can send any `Host`. |
| Accept only connections whose socket belongs to root or the node's user | The packaged service has its own user, so the operator's `curl` would need `sudo`. A proxy in a container often runs as root. |
| Refuse `Connection: close`, which nginx adds | Python's `urllib` sends it too, and a proxy with keep-alive does not. |

The manual had called the interface read-only behind any reverse proxy. It now states the exception in the operator's guide and
the threat model too, with a configuration and a harmless test of it.

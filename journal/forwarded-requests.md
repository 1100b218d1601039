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

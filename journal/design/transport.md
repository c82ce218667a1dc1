# Transport and HTTP

## Problem

A 64 MiB node must hold connections to 1,000 peers, a 256 MiB gateway several hundred waiting
clients, and a control message must not wait behind megabytes of partials.

## Choices

| Question | Choice | Reason |
|---|---|---|
| Asio's SSL stream or OpenSSL on the descriptor | OpenSSL on the descriptor with `SSL_MODE_RELEASE_BUFFERS`; Asio only reports readiness and runs timers | Asio's stream keeps two 17 KiB buffers and a BIO pair per connection, which for 1,000 peers is about the whole budget. Not built. |
| One queue or lanes | Three lanes, 128 KiB fragments, `TCP_NOTSENT_LOWAT` of one fragment | Priority in user space is useless while the kernel holds megabytes. |
| Both nodes dial at once | The handshake picks one link before any message is sent | Closing the loser later would lose messages and report a failure that did not happen. |
| Closing idle links | Request, answer, confirmation | With two messages, a side cannot tell an answer from a simultaneous request, and so whether its last messages arrived. |
| Asynchronous HTTP or a thread per connection | Threads; Beast only parses headers | Handlers block on admission, disks and slow clients. |

## Measurements

One process with both ends on loopback, on 8 cores that compilers kept at a load of about 6, so the
rates are lower bounds and vary by a factor of two between runs. Plain figures are from one run,
TLS figures are the range of three.

| Figure | Plain | TLS |
|---|---|---|
| Blocking RPC, median | 166 us | 109 to 217 us |
| 1 MiB payloads on one link | 3.8 GB/s | 0.8 to 1.2 GB/s |
| RPC behind 2 GB of queued payloads, median | 0.4 ms | 1.9 to 2.4 ms |
| Heap per end of an idle link | 1.8 KB | 31 KB |
| HTTP request on an open connection, median | 104 us | 46 to 113 us |
| One HTTP response stream | 2.4 GB/s | 0.6 to 1.0 GB/s |
| Resident memory per HTTP connection of a node, at 512 (one run each) | 30 KiB | 65 KiB |

## Failures and wrong guesses

- The guess was that one system call per 16 KiB record limits TLS. `TCP_CORK` around each batch gave
  0.51 to 0.57 GB per CPU second against 0.46 to 0.63 without, so it was dropped. AES-128-GCM alone
  ran at 2.4 GB/s on that machine, once at each end.
- With a connect timeout of 3 s, only 334 to 585 of 1,000 peers that dialed one node at once got a TLS
  link: a mutual handshake took about 5 ms of the loop. Without TLS all connected in 0.2 s. Nodes with
  TLS now wait 10 s, and idle links stay for 15 minutes.
- At 31 KB each, 1,000 TLS links do not fit the overhead of a 64 MiB node. They need a budget of about
  512 MiB.

## Copies of a result byte

| Step | Copy | State |
|---|---|---|
| Last filter to frame | User space | Needed: it converts the type and fills missing cells |
| Worker to gateway | One in each kernel, or none on the same node | `sendmsg` takes the frame, and `recv` fills the next |
| Gateway to client socket | Kernel | Frame and chunk headers are separate `iovec` elements |
| Socket to libcurl | Kernel | |
| libcurl to frame | User space | libcurl cannot receive into a caller's buffer |
| Frame to aligned block | User space | [Removed](output-layout.md#writing-frames-without-a-copy) |
| Block to disk | None | `O_DIRECT`, except for partial pages |

`./run bench zero-copy` at commit 5dd835e sends 1 MiB frames over loopback on an idle machine. These
are the ranges of three alternating rounds.

| Method | GB/s | Sender, CPU s/GB | Receiver, CPU s/GB |
|---|---|---|---|
| **`send`** | 2.9 to 3.4 | 0.29 to 0.33 | 0.14 to 0.16 |
| `MSG_ZEROCOPY` | 1.7 to 2.7 | 0.34 to 0.52 | 0.15 to 0.24 |
| `sendfile` from a memfd | 2.0 | 0.49 | 0.29 to 0.31 |

Neither was built into the node. On loopback the kernel copies `MSG_ZEROCOPY` data anyway, so this
says nothing about a network card. But on every other address a node requires TLS, which encrypts into
OpenSSL's own buffer. Kernel TLS was not tried.

## Slow links

At 25 Mb/s, twelve connections get 260 kB/s each. A pong waited behind a fragment of 128 KiB and as much in the kernel, so
healthy nodes were suspected, their tasks repeated, and polls of the catalog lease timed out. Only whole scheduler payloads
counted as liveness. A second connection for control messages would double the TLS memory per peer, and a longer timeout
would delay every real failover; neither was built.

One query at a time, six storage and two compute nodes, single runs on a busy machine:

| Version | Result frames, 10 MB | Cut streams, 18 MB |
|---|---|---|
| Before | 14.3 s, 43 MB on the link | Unfinished after 27 s and 82 MB |
| Fragments and `TCP_NOTSENT_LOWAT` of 3 to 6 ms; partial transfers count as liveness; bulk gets half beside interactive | 8.6 s, 26 MB | Unfinished after 34 s and 103 MB |
| And `poll` before each small fragment | 3.7 s, 10.9 MB | 6.1 s, 19.0 MB |

The assumption that `TCP_NOTSENT_LOWAT` bounds a write was wrong: `ss` showed 25 to 123 kB unsent in the second row. Presumably
the kernel checks it only when it starts a new buffer of 64 KiB, whereas `poll` always does. Connections with the largest
fragments make no further system call. The constants were not swept.

Left: tasks on such a link are still hedged as overdue, and a remote read still fails after 30 s.

## More nodes on the same cores

`mixed --compare-storage 32` compares the rate per CPU second of 32 and of 4 storage nodes, both with TLS. One pair on
32 cores, with seed 5 and without verification, gave 2.13 and 2.10 GB per CPU second, a ratio of **1.01**. That was before
the members of a scan shared their filters.

On 8 busy cores, where the queries are a quarter as large, the ratio was 0.74 and 0.81. CPU seconds for 120 queries:

| Threads | 4 nodes | 32 nodes | Cause |
|---|---|---|---|
| Tasks | 13.0 | 15.3 | Shorter queues share fewer scans: 42 instead of 28 GB decompressed |
| Event loops | 2.8 | 3.9 | 38,000 instead of 25,000 wake-ups |
| Planning on storage nodes | 0.3 | 0.9 | Each node derives the plan |
| All | 17.4 | 21.5 | |

The loops' profile is flat, apart from context switches, and OpenSSL has 3% of the total, so the transport was left
unchanged. Sizing fragments by the connection's rate takes under 0.1% of the samples on these fast links.

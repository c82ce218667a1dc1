# Repair yields to queries

## Problem

On [400 machines](../measurements/full-size.md), a scan took 72 s instead of 10.4 while a rack was repaired. The guess was that its messages waited behind
the copies on the link. The host counters of that run show the processor instead. These are means over seconds 2 to 10 of the scan, on machines of one core.

| Storage nodes | Count | Received, sent MB/s | Scanned MiB/s | Idle |
|---|---|---|---|---|
| After the repair | 380 | 0, 0 | 570 | 5% |
| That only received copies | 121 | 27, 0 | 387 | 2% |
| That also sent | 257 | 21, 34 | 170 | 0 |
| The four busiest sources | 4 | 18, 74 | About 50 | 0 |

Each MB/s of copying cost 1.1 to 1.3% of a core, mostly in the kernel and the tunnel. All of that ran at nice 0, and scans run at +10. The lost rack's groups had
their other replica on 0 to 6 per node, so a few nodes both sent the most and were the only place for the most tasks. The scan ended when they had finished sending.

## Options

| Option | Assessment |
|---|---|
| Lower the priority of the copying threads | Not built. TLS runs on the network thread, and the kernel's share has no priority at all. |
| A lane for repair in the transport | Not built. Copies and partials use different connections, and the link was not the cause. |
| A lower fixed rate | Not built. It limits only the receivers, of which one source has six, and wastes an idle cluster. |
| A share of the time, such as a tenth | Not built. A request's duration includes its wait behind the scan on the disk, so no rate would be guaranteed. |
| **Both ends pace their copies while they have work of a large query** | Chosen. It needs no knowledge of which resource is scarce. |

`BackgroundPacer` counts a node as busy while large work computes, reads or waits for input, while such a payload is in the transport, and while it serves a remote
read of a large query. Work that waits for its client does not count. Small queries do not either: they already go first on disks and connections,
and a steady trickle would hold repair at its minimum. A commit's copies are not paced. Neither is the verification of moved shards before their deletion.

The minimum is 10 MiB/s per disk for both directions together, which at the cost above takes 13% of such a core. The loss of a rack alone cost 40 jobs 16%, a part of which
the reference also has. **The prediction for 400 machines is thus 1.15 to 1.3, and it has not been measured there.**

With a fixed minimum (commit b0e91de9), a repair under continuous scans took ten times as long as at the earlier rate of 100 MiB/s, and the probability of a second failure
during it grew alike. The minimum therefore doubles for every 5 minutes in which copies have yielded, up to ten times, and halves as fast otherwise. A reset at the first idle moment
would keep it from ever rising on a busy cluster. A scan of 10 s sees 2% more. A repair of any length loses under 11 minutes against 100 MiB/s, which the unit test checks on a simulated clock;
a node that both sends and receives shares that rate. The price is that after a quarter of an hour of saturation, scans of a one-core node are as slow as before.

## Measurements

`./run bench repair scan --seed 7` loses one of four racks of 12 nodes that share three cores, and verifies each answer. The builds ran alternately on a busy 32-core machine.
Rates are those of all remaining nodes together.

| | Before | Now, with the fixed minimum |
|---|---|---|
| The scan during the repair, over the scan after it, which takes 0.6 s | 2.68, 1.88, 2.92 | 0.92, 1.02, 1.07 |
| Repair during the scan, MB/s | 330, 324, 431 | 74, 85, 65 |
| Repair without queries, MB/s | 240, 421, 472 | 512, 609, 570 |

While gaps of 10 ms counted as idle, instead of 50, one run gave 1.24 and 118 MB/s: each gap released all waiting copies.

With 8 nodes on disks of 100 MiB/s, the scan took 1.12 and 1.14 times as long before, and 1.13 and 1.18 now, on a busy machine. The disk's classes already
sufficed there, and the kernel limits reads and writes separately. With a minimum of 1 MiB/s, no node wrote over 2 MiB per half second until the scan's tail.
A limited link was not measured.

### Four pieces in flight

A copy requested 512 KiB, waited, and wrote it. During the copying of `generate` at full size, the nodes idled 39% of the time, and the slowest 37% while the host took another 41%.
It now keeps four requests in flight if half of the ingest pool stays free. Two nodes with TLS on loopback copied 152, 178 and 154 MB/s each before, and 194, 198 and 196 now.
The gain with a round trip of milliseconds should be larger, but this kernel cannot emulate one. `generate` still copies only after the slowest node has generated its share.

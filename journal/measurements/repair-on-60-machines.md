# A rack's repair and 40 jobs on 60 machines

## Questions

[Repair now yields to queries](../design/repair-pacing.md), because on 400 machines the copies took the single cores, mostly in the kernel and the tunnel.
Processes on one machine have neither a tunnel nor a core of their own, so its prediction cannot be checked there.

1. Does a scan take at most 1.3 times as long while a rack is repaired, and does the repair then finish?
2. Do clients still reconnect, and are tasks still retried, without a fault?
3. Does the median of 40 uneven jobs now end earlier, as the simulation predicts?

Sixty storage machines in 20 racks are the fewest on which a rack is still a twentieth, and has several nodes.

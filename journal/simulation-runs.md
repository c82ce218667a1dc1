# Large runs of the cluster simulation

## Question

The causes of the five violations in [cluster-simulation.md](cluster-simulation.md) are fixed. Are 100,000 seeds now
free of violations? They need about 13 processor hours, so they run on 16 machines of 8 cores.

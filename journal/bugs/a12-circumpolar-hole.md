# A12: a circumpolar hole kept the pole row and one meridian

**Found by.** Independent tester (model), part `analysis`.

**How it showed.** A ring around Antarctica with a hole selected 5,784 cells instead of 5,400.

**Cause.** The edges that close a ring over the pole counted as the hole's boundary. The closing meridian could also
cross the ring, so that the cells depended on its first vertex.

**Fix.** The closing edges pass beyond the pole and start at the vertex nearest to it, and the path is repeated once
to cover their meridian.

**Cost.** Such a ring counts twice towards the limit on row crossings.

**Test.** `tests/test_grid_edges.py::test_circumpolar_hole_has_no_seam` and
`test_first_vertex_of_circumpolar_ring_is_irrelevant`.

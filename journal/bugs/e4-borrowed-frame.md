# E4: a shared scan decoded another query's overwritten frame

**Found by.** Independent tester (model), part `engine`.

**How it showed.** Beside concurrent queries, an anomaly differed from its run alone in 12,798 of 240,000 cells,
without any fault. A corrupt replica gave a second trigger.

**Cause.** `ChunkSlot::borrow_chunk` passed the lender's compressed frame to `load_chunk`, whose fast path keeps only
a pointer until `release_frame`. Nothing called that for a borrowed frame, and a suspension discarded only slots of
the origin `borrowed`.

**Fix.** A borrower never takes that fast path: it decodes or copies the frame at once. The other references between
the members of a scan were read and hold. Borrowed decoded chunks and selections are discarded in `suspend_work`,
through which every switch and detachment passes. A borrowed frame with another selection is copied. `SharedPrefix`
uses a leader's buffer and `BorrowedMemory` only within one call, and `close_streams` removes its links. Frames in a
reader's own buffer or reply are released in `fill_slots`.

**Cost.** One more copy of a decoded chunk where a query needs the values of a variable that another only tests. Not
measured.

**Test.** `tests/test_chain_invariance.py::test_second_pass_reads_no_frame_of_another_query` and
`test_corrupt_chunk_detaches_no_query_with_frame_of_another` fail at 2c3af03. The random test with corrupt replicas in
that file passes there, so it is only a general check.

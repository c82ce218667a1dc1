# A merge reused a block without synchronizing with the thread that had sent it

**Found by.** ThreadSanitizer, in one node process of the scheduling tests.

**Symptom.** A data race between `Combiner::insert_partial`, which moved a partial into a merge, and the network thread, which had read that partial to send it.
No wrong value was seen.

**Cause.** Since 297876bd, `unshare_block` took the block if `use_count()` was 1. That is a relaxed load, so C++ did not order the network thread's reads before
the merge's writes. The sender's decrement has release semantics, and processors do not perform a store before the branch that it depends on, so the bytes were not at risk in practice.

**Fix.** The function releases a copy of the pointer first, which has acquire semantics. The other uses of `use_count()` only destroy their pointer, which synchronizes by itself,
or run on one thread.

**Test.** `SchedulerContextTest.UnsharesABlockThatAnotherThreadHasRead` fails under ThreadSanitizer without the fix.

# K8: results might depend on the instruction set

**Found by.** Developers: GCC 12 [miscompiled an AVX-512 mask](../measurements/sanitizers.md), and a discarded scalar
[integer sum](../design/filter-kernels.md) gave wrong values.

**Symptom.** None is known in a release build. The tests compared instruction sets mostly on int16 and float32 columns,
and not directly for chunk statistics, synthetic fields, result prediction and the sandbox's copies.

**Cause.** That of the integer sum is still unknown; its code no longer exists.

**Fix.** No kernel changed. New tests compare the targets bit for bit on seeded random inputs: nine column types, odd
widths, scattered and contiguous missing cells, extreme and subnormal values, and signed zeros. They cover 23 filter
settings, 34 expressions, the kernels named above, and copies and selections from every chunk layout. The codec's other
kernels had such tests. In a GCC 12 release build, `scalar` and `avx2` agreed in every case.

**Cost and limits.** The tests take about 10 s. The processor had no AVX-512, so **that target was not checked**; the
tests include it where the processor has it. Most filter kernels are reached through their filters, and branch coverage
was not measured.

**Test.** `filters_test --gtest_filter='SimdTargets*'`; `storage_test` and `formats_test` with
`--gtest_filter='*InstructionSet*'`

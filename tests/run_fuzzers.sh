#!/usr/bin/env bash
# Runs each fuzzer of build/fuzz for $1 seconds, starting from the lines of fuzz_seeds.txt.
set -euo pipefail
seed_directory=build/fuzz/seeds
mkdir -p "$seed_directory"
split --lines 1 --suffix-length 3 tests/fuzz_seeds.txt "$seed_directory/"
grep -rohP '"[a-z0-9_<>=!&|^*/%~]{1,24}"' src/filters src/plan | sort -u >build/fuzz/dictionary

find build/fuzz/bin -name '*_fuzzer' -printf '%f\n' | xargs --max-procs 0 -I '{}' sh -c "
  mkdir -p build/fuzz/corpus/{} &&
    build/fuzz/bin/{} -seed=1 -max_total_time=$1 -max_len=1024 -timeout=60 -print_final_stats=1 \
      -verbosity=0 -print_funcs=0 -dict=build/fuzz/dictionary -artifact_prefix=build/fuzz/{}- \
      build/fuzz/corpus/{} $seed_directory"

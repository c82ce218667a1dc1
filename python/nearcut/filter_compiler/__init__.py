"""Compiles a Python function to a shared library with the ABI of include/nearcut/filter.h.

`cache` sends the function to a new interpreter, which runs `compiler`: Numba translates it to LLVM
IR, `entry_point` and `runtime.ll` complete that, and `linker` makes a library of the object.
"""

"""Fault tests with real processes (docs/operations/guarantees.md)."""

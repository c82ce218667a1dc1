"""Fault tests with real processes (docs/guarantees.md)."""

"""Tests of the right behaviour that are expected to fail: see docs/development.md."""

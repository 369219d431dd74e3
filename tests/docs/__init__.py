"""Runs the examples of README.md and docs/, and checks their links and commands."""

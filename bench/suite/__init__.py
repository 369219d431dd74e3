"""The scenarios of bench/run.py, and what runs them."""

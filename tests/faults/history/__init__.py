"""Ranks and a reader that record what they see, and the check of that record.

It knows only the manual and the Python package, and shares no code with `tidepool verify`.
"""

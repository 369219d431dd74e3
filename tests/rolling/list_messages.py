#!/usr/bin/python3
"""Writes a C++ header, to the path that it is given, that names every message in src/."""

import re
import sys
from pathlib import Path

SRC = Path(__file__).resolve().parents[2] / "src"
MESSAGE = re.compile(r"^(template .*\n)?struct (\w+).*\n  static constexpr uint16_t kType = ", re.MULTILINE)


def header() -> str:
    includes, types, labels = [], [], []
    for file in sorted(SRC.rglob("*.hpp")):
        text = file.read_text()
        # A template wraps another message.
        names = [f"{name}<tp::ReadClock>" if template else name for template, name in MESSAGE.findall(text)]
        assert len(names) == text.count("uint16_t kType = "), f"{file}: a message's kType must come first"
        if names:
            namespace = re.findall(r"^namespace ([\w:]+) \{", text, re.MULTILINE)[0]
            includes.append(f'#include "{file.relative_to(SRC)}"\n')
            types += [f"{namespace}::{name}" for name in names]
            labels += [f'"{name}"' for name in names]
    return (f"#pragma once\n{''.join(includes)}using AllMessages = std::tuple<{', '.join(types)}>;\n"
            f"constexpr std::array kMessageNames{{{', '.join(labels)}}};\n")


if __name__ == "__main__":
    output, text = Path(sys.argv[1]), header()
    if not output.exists() or output.read_text() != text:
        output.write_text(text)

#!/usr/bin/env bash
# Runs every linter on the files that git knows or would add, and fails if any of them does.
set -euo pipefail
cd "$(dirname "$0")/.."
source tools/setup.sh

files() { git ls-files -z --cached --others --exclude-standard -- "$@"; }

clang_format() { files '*.[ch]' '*.[ch]pp' | xargs -0 clang-format --dry-run --Werror; }

# Debian 12's default, version 14, cannot parse the standard library's ranges.
clang_tidy() {
  files '*.c' '*.cpp' | xargs -0 -n1 -P "$(job_count)" clang-tidy-16 -p "$BUILD" --quiet 2>&1 |
    sed '/^[0-9]* warnings* generated\.$/d'
}

python_style() { files '*.py' | xargs -0 "$PYTHON" -m flake8; }

# Folder by folder, because scripts in different folders share names.
python_types() {
  local folder status=0
  for folder in $(files '*.py' ':!tests' | tr '\0' '\n' | cut -d/ -f1 | sort -u); do
    MYPYPATH=bindings/python "$PYTHON" -m mypy --no-error-summary "$folder" || status=1
  done
  return $status
}

shell_scripts() {
  files run '.ci/*' '*.sh' | xargs -0 grep -lZE '^(#!.*[ /](ba)?sh|# shellcheck shell=)' | xargs -0 shellcheck -x
}

install_packages build test lint
configure "$BUILD" -DTIDEPOOL_TESTS=ON
failed=()
for linter in clang_format python_style python_types shell_scripts clang_tidy; do
  say "$linter"
  "$linter" || failed+=("$linter")
done
if [ ${#failed[@]} -gt 0 ]; then
  say "Failed: ${failed[*]}"
  exit 1
fi

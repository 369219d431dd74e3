#!/usr/bin/env bash
# Runs every linter on the files that git knows or would add, and fails if any of them does.
# With --changed [COMMIT], only on those changed since the branch left COMMIT, by default origin/main.
set -euo pipefail
cd "$(dirname "$0")/.."
source tools/setup.sh

base=
if [ "${1:-}" = --changed ]; then
  base=$(git merge-base HEAD "${2:-origin/main}")
elif [ $# -gt 0 ]; then
  echo "Usage: ./run lint [--changed [COMMIT]]" >&2
  exit 2
fi

files() {
  if [ -n "$base" ]; then git diff -z --name-only --diff-filter=d "$base" -- "$@"; else git ls-files -z -- "$@"; fi
  git ls-files -z --others --exclude-standard -- "$@"
}

# A header is checked through the sources that include it. For a changed one, one of them is enough.
compiled_files() {
  local header
  files '*.c' '*.cpp'
  [ -n "$base" ] || return 0
  files '*.h' '*.hpp' | while read -rd '' header; do
    git grep -lzE "#include [\"<](.*/)?${header#*/}[\">]" -- '*.c' '*.cpp' | sed -zn 1p || true
  done
}

clang_format() { files '*.[ch]' '*.[ch]pp' | xargs -0r clang-format --dry-run --Werror; }

clang_tidy() { compiled_files | sort -zu | xargs -0r "$PYTHON" tools/tidy.py "$BUILD-lint" "$(job_count)"; }

python_style() { files '*.py' | xargs -0r "$PYTHON" -m flake8; }

# Folder by folder, because scripts in different folders share names.
python_types() {
  local folder status=0
  for folder in $(files '*.py' ':!tests' | tr '\0' '\n' | cut -d/ -f1 | sort -u); do
    MYPYPATH=bindings/python "$PYTHON" -m mypy --no-error-summary "$folder" || status=1
  done
  return $status
}

shell_scripts() {
  git grep -lzE --untracked '^(#!.*[ /](ba)?sh|# shellcheck shell=)' -- ':!*.md' ':!*.py' ':!*pp' | xargs -0r shellcheck -x
}

install_packages build test lint
tests/support/install-programs adios2 || say "Without ADIOS2, clang-tidy will fail on the sources of its engine."
configure "$BUILD-lint" -DTIDEPOOL_TESTS=ON -DTIDEPOOL_JOIN_SOURCES=OFF
failed=()
for linter in clang_format python_style python_types shell_scripts clang_tidy; do
  say "$linter"
  "$linter" || failed+=("$linter")
done
if [ ${#failed[@]} -gt 0 ]; then
  say "Failed: ${failed[*]}"
  exit 1
fi

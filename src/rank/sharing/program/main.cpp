#include <cstdio>

#include "rank/sharing/uplink_process.hpp"

int main(int argc, char** argv) {
  if (argc == 2) return tp::run_uplink_process(argv[1], {}) ? 0 : 1;
  std::fputs("Ranks start this program themselves. See docs/writing-reference.md.\n", stderr);
  return 2;
}

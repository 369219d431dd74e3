#pragma once

namespace tp {

// A line on standard error. It raises no SIGPIPE, and allocates nothing.
void print_notice(const char* text);

}  // namespace tp

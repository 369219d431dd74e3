// A signal handler that has interrupted malloc() and calls exit() holds a lock that nothing will release. The
// library's exit handlers need it, and so does glibc to free its list of them, so the process would hang.
#pragma once

namespace tp::capi {

// Returns at once if memory can be allocated. Otherwise it says so, and ends the process with this status.
// Only for an exit: it borrows an unused signal for that moment.
void end_if_allocator_is_locked(int status);

}  // namespace tp::capi

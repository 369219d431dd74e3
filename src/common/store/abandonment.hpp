// A write that another has made needless would still take a thread, its memory and the link until it ends.
// While this exists, this thread's writes fail soon after the flag is set, as far as the medium allows. As
// with any failed write, the file may appear all the same.
#pragma once

#include <atomic>
#include <cstdint>

namespace tp {

class Abandonment {
 public:
  enum class Why : uint8_t {
    kNot,
    kNeedless,
    kTooSlow,  // So the gateway that has it is to rest.
  };
  using Flag = std::atomic<Why>;

  explicit Abandonment(const Flag& flag) { flag_of_thread = &flag; }
  Abandonment(const Abandonment&) = delete;
  Abandonment& operator=(const Abandonment&) = delete;
  ~Abandonment() { flag_of_thread = nullptr; }

  static Why why() { return flag_of_thread == nullptr ? Why::kNot : flag_of_thread->load(); }
  static bool has_come() { return why() != Why::kNot; }

 private:
  static inline thread_local const Flag* flag_of_thread = nullptr;
};

}  // namespace tp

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

  // If the writer `has_another_way`, a server that fails is not sent the file again.
  explicit Abandonment(const Flag& flag, bool has_another_way = false) {
    flag_of_thread = &flag;
    thread_has_another_way = has_another_way;
  }
  Abandonment(const Abandonment&) = delete;
  Abandonment& operator=(const Abandonment&) = delete;
  ~Abandonment() {
    flag_of_thread = nullptr;
    thread_has_another_way = false;
  }

  static Why why() { return flag_of_thread == nullptr ? Why::kNot : flag_of_thread->load(); }
  static bool has_come() { return why() != Why::kNot; }
  static bool has_another_way() { return thread_has_another_way; }

 private:
  static inline thread_local bool thread_has_another_way = false;
  static inline thread_local const Flag* flag_of_thread = nullptr;
};

}  // namespace tp

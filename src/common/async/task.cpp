#include "common/async/task.hpp"

namespace tp {

// A coroutine that is listed in its scope for as long as it exists, and frees itself when it ends.
struct Scope::Root {
  struct promise_type {
    promise_type(Scope& owner, Task<>& /*task*/)
        : roots(owner.roots_),
          place(roots.insert(roots.end(), std::coroutine_handle<promise_type>::from_promise(*this))) {}
    promise_type(const promise_type&) = delete;
    promise_type& operator=(const promise_type&) = delete;
    ~promise_type() { roots.erase(place); }

    Root get_return_object() { return {}; }
    std::suspend_never initial_suspend() { return {}; }
    std::suspend_never final_suspend() noexcept { return {}; }
    void return_void() {}
    [[noreturn]] void unhandled_exception() { std::terminate(); }

    std::list<std::coroutine_handle<>>& roots;
    std::list<std::coroutine_handle<>>::iterator place;
  };
};

Scope::Root Scope::run(Scope& /*scope*/, Task<> task) { co_await task; }

void Scope::spawn(Task<> task) { run(*this, std::move(task)); }

Scope::~Scope() {
  while (!roots_.empty()) {
    const std::coroutine_handle<> newest = roots_.back();
    newest.destroy();
  }
}

}  // namespace tp

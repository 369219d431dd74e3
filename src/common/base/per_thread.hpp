// Use this for a thread's own object that has a destructor. exit() destroys a thread_local before it runs the
// program's exit handlers and static destructors, and so does the end of a thread before other thread_locals.
// Any of those may call the library.
#pragma once

#include <pthread.h>

#include <memory>

#include "common/base/result.hpp"

namespace tp {

// The calling thread's T, made at first use. It is destroyed when the thread ends, but not by exit().
template <class T>
T& per_thread() {
  static const pthread_key_t key = [] {
    pthread_key_t made{};
    const auto destroy = [](void* object) { delete static_cast<T*>(object); };
    invariant(pthread_key_create(&made, destroy) == 0, "out of keys for threads' own data");
    return made;
  }();
  if (void* known = pthread_getspecific(key)) return *static_cast<T*>(known);
  auto object = std::make_unique<T>();
  invariant(pthread_setspecific(key, object.get()) == 0, "out of memory for a thread's own data");
  return *object.release();
}

}  // namespace tp

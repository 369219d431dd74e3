#include "common/store/s3_idle.hpp"

#include <unistd.h>

#include <algorithm>

#include "common/base/fork_lock.hpp"

namespace tp {
namespace {

constexpr size_t kMaxIdleConnections = 96;  // More than a helper has threads for its store.

struct IdleConnection {
  const S3Location* location = nullptr;
  std::unique_ptr<S3Connection> connection;
};

// The newest first. Requires fork_lock().
std::vector<IdleConnection>& idle_connections() {
  static pid_t process = 0;
  static std::vector<IdleConnection>* idle = nullptr;
  // After a fork they are the parent's. Even closing one would write to its socket.
  if (std::exchange(process, ::getpid()) != ::getpid()) idle = new std::vector<IdleConnection>;
  return *idle;
}

}  // namespace

std::unique_ptr<S3Connection> take_idle_connection(const S3Location& location) {
  const std::lock_guard lock(fork_lock());
  std::vector<IdleConnection>& idle = idle_connections();
  const auto newest = std::ranges::find(idle, &location, &IdleConnection::location);
  if (newest == idle.end()) return nullptr;
  std::unique_ptr<S3Connection> connection = std::move(newest->connection);
  idle.erase(newest);
  return connection;
}

void keep_idle_connection(const S3Location& location, std::unique_ptr<S3Connection> connection) {
  std::unique_ptr<S3Connection> oldest;  // It must be closed without the lock.
  const std::lock_guard lock(fork_lock());
  std::vector<IdleConnection>& idle = idle_connections();
  idle.insert(idle.begin(), {&location, std::move(connection)});
  if (idle.size() <= kMaxIdleConnections) return;
  oldest = std::move(idle.back().connection);
  idle.pop_back();
}

}  // namespace tp

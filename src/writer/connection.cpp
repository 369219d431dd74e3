#include "writer/connection.hpp"

#include "writer/thread.hpp"

namespace tp {

Connection::Connection(const std::filesystem::path& path, const PoolFile& pool, Encode encode)
    : path_(std::filesystem::absolute(path)),
      loop_(EventLoop::create()),
      workers_(loop_->workers()),
      network_(loop_->client_network(pool.credentials)),
      session_(std::make_unique<Session>(
          *loop_, *network_,
          SessionConfig{.seeds = pool.seeds,
                        .encode = encode,
                        .reload_seeds = std::bind_front(&Connection::reload_seeds, this)})),
      thread_(start_background_thread("tidepool-net", [this] { serve(); })) {}

void Connection::open(Declaration declaration, Duration timeout, Done<Session::RunHandle> done) {
  call<Session::RunHandle>(
      [this, declaration = std::move(declaration), timeout](auto answer) mutable {
        session_->open(std::move(declaration), timeout, std::move(answer));
      },
      std::move(done));
}

void Connection::send(Session::RunHandle run, OutgoingBlock block, Instant called, Done<SendReport> done) {
  call<SendReport>(
      [this, run, block = std::move(block), called](auto answer) mutable {
        session_->send(run, std::move(block), called, std::move(answer));
      },
      std::move(done));
}

void Connection::stop() {
  std::call_once(joined_, [this] {
    loop_->post([this] { loop_->stop(); });
    thread_.join();
  });
}

template <class T>
void Connection::call(std::function<void(Done<T>)> start, Done<T> done) {
  std::unique_lock lock(mutex_);
  if (stopped_) {
    lock.unlock();
    return done(fail(*stopped_));
  }
  const uint64_t id = ++calls_made_;
  unanswered_.emplace(id, [done](const Error& why) { done(fail(why)); });
  Done<T> answer = [this, id, done = std::move(done)](Result<T> result) {
    {
      const std::lock_guard answering(mutex_);
      unanswered_.erase(id);
    }
    done(std::move(result));
  };
  lock.unlock();
  loop_->post([start = std::move(start), answer = std::move(answer)]() mutable { start(std::move(answer)); });
}

// Off the loop, since the file may be on a slow shared file system.
void Connection::reload_seeds(std::function<void(std::vector<Address>)> done) {
  const auto seeds = std::make_shared<std::vector<Address>>();
  const auto read = [seeds, path = path_] { *seeds = read_pool_file(path).value_or(PoolFile{}).seeds; };
  workers_->run(Lane::kControl, read, [seeds, done = std::move(done)] { done(*seeds); });
}

void Connection::serve() {
  Error why{Code::kClosed, "the connection was closed before the pool answered"};
  try {
    loop_->run();
  } catch (const std::exception& error) {  // Letting it go would end the application.
    why.message = fmt::format("the connection failed: {}", error.what());
  }
  // These go first: a caller that has its answer may free the values that they were reading.
  session_.reset();
  network_.reset();
  std::unique_lock lock(mutex_);
  stopped_ = why;
  const auto abandoned = std::exchange(unanswered_, {});
  lock.unlock();
  for (const auto& [id, end] : abandoned) end(why);
}

}  // namespace tp

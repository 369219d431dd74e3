#include "rank/writer/connection.hpp"

#include "common/protocol/admin.hpp"
#include "common/protocol/check.hpp"
#include "common/protocol/run_ends.hpp"
#include "rank/writer/thread.hpp"

namespace tp {

Connection::Connection(const std::filesystem::path& path, const PoolFile& pool, Encode encode,
                       const std::optional<Sharing>& sharing)
    : loop_(EventLoop::create()),
      workers_(loop_->workers()),
      links_(std::in_place, *loop_, *workers_, std::filesystem::absolute(path), pool, sharing),
      session_(std::make_unique<Session>(
          *loop_, links_->to_helpers(),
          SessionConfig{seeds_of(pool, std::filesystem::absolute(path), *workers_), encode, links_->shared(),
                        workers_.get(), [this](bool lacks) { lacks_cores_ = lacks; }})),
      thread_(start_background_thread("tidepool-net", [this] { serve(); })) {}

void Connection::open(Declaration declaration, Duration timeout, bool awaits_store, Done<OpenRun> done) {
  call<OpenRun>(
      [this, declaration = std::move(declaration), timeout, awaits_store](auto answer) mutable {
        session_->open(
            std::move(declaration), timeout,
            [this, answer](const Result<Session::RunHandle>& opened) {
              answer(opened.map([this](Session::RunHandle run) {
                return OpenRun{run, session_->uid_of(run), session_->is_finished(run),
                               session_->is_unproved(run)};
              }));
            },
            awaits_store);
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

void Connection::note_begun(Session::RunHandle run, StepIndex step, int64_t number) {
  call<NoReply>(
      [=, this](auto answer) {
        session_->note_begun(run, step, number);
        answer(NoReply{});
      },
      [](const Result<NoReply>& /*nothing*/) {});
}

void Connection::find_step(Session::RunHandle run, uint32_t seat, std::optional<int64_t> number,
                           std::optional<SeatPlace> presumed, Duration timeout, Done<SeatPlace> done) {
  call<SeatPlace>(
      [=, this](auto answer) {
        session_->find_step(run, seat, number, timeout, std::move(answer), presumed);
      },
      std::move(done));
}

template <class Request>
void Connection::ask(Declaration run, Request request, Duration timeout, Done<typename Request::Reply> done) {
  call<typename Request::Reply>(
      [this, run = std::move(run), request = std::move(request), timeout](auto answer) mutable {
        session_->ask(run, request, timeout, std::move(answer));
      },
      std::move(done));
}
template void Connection::ask(Declaration, CheckRun, Duration, Done<RunProgress>);
template void Connection::ask(Declaration, ListRunEnds, Duration, Done<std::vector<RunEnd>>);
template void Connection::ask(Declaration, FindFile, Duration, Done<FindFile::Reply>);
template void Connection::ask(Declaration, NoteJob, Duration, Done<bool>);
template void Connection::ask(Declaration, CloseRun, Duration, Done<NoReply>);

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

void Connection::serve() {
  Error why{Code::kClosed, "the connection was closed before the pool answered"};
  try {
    loop_->run();
  } catch (const std::exception& error) {  // Letting it go would end the application.
    why.message = fmt::format("the connection failed: {}", error.what());
  }
  // These go first: a caller that has its answer may free the values that they were reading.
  session_.reset();
  links_.reset();
  std::unique_lock lock(mutex_);
  stopped_ = why;
  const auto abandoned = std::exchange(unanswered_, {});
  lock.unlock();
  for (const auto& [id, end] : abandoned) end(why);
}

}  // namespace tp

// A Session on a loop thread of its own, for use from any thread.
#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <optional>
#include <thread>

#include "rank/client/session.hpp"
#include "rank/sharing/rank_links.hpp"

namespace tp {

class Connection {
 public:
  template <class T>
  using Done = std::function<void(Result<T>)>;
  struct OpenRun {
    Session::RunHandle handle = 0;
    RunUid uid{};
    bool is_finished = false;
    bool is_unproved = false;
  };

  // `pool` is what `path` held. If no seed answers, the file is read again.
  Connection(const std::filesystem::path& path, const PoolFile& pool, Encode encode,
             const std::optional<Sharing>& sharing);
  ~Connection() { stop(); }

  // As in Session.
  void note_begun(Session::RunHandle run, StepIndex step, int64_t number);
  // As in Session, but `done` is always called, once: on the loop's thread, or with kClosed on the caller's
  // if the connection has stopped.
  void open(Declaration declaration, Duration timeout, bool awaits_store, Done<OpenRun> done);
  void send(Session::RunHandle run, OutgoingBlock block, Instant called, Done<SendReport> done);
  void find_step(Session::RunHandle run, uint32_t seat, std::optional<int64_t> number,
                 std::optional<SeatPlace> presumed, Duration timeout, Done<SeatPlace> done);
  template <class Request>
  void ask(Declaration run, Request request, Duration timeout, Done<typename Request::Reply> done);

  // True if ranks here take turns at compressing, which only send() waits for.
  [[nodiscard]] bool lacks_cores() const { return lacks_cores_; }

  // Hangs up, ends the calls in progress with kClosed, and waits for the thread. Not for use in a callback.
  void stop();

 private:
  template <class T>
  void call(std::function<void(Done<T>)> start, Done<T> done);
  void serve();

  std::atomic<bool> lacks_cores_ = false;
  std::unique_ptr<EventLoop> loop_;
  std::unique_ptr<Workers> workers_;
  std::optional<RankLinks> links_;
  std::unique_ptr<Session> session_;

  std::mutex mutex_;
  uint64_t calls_made_ = 0;
  std::map<uint64_t, std::function<void(const Error&)>> unanswered_;
  std::optional<Error> stopped_;

  std::once_flag joined_;
  std::thread thread_;
};

}  // namespace tp

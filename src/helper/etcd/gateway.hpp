// Calls to whichever member of etcd answers.
#pragma once

#include "common/async/inbox.hpp"
#include "common/async/task.hpp"
#include "helper/etcd/http.hpp"
#include "helper/etcd/login.hpp"

namespace tp::etcd {

// Stays with one endpoint, picked at random to spread the helpers, and moves to the next when that one fails.
class Gateway {
 public:
  Gateway(Loop& loop, const EtcdConfig& config);

  // Goes on to other endpoints while there is time, unless that could apply the request twice.
  Task<Result<Reply>> call(Request request, Duration timeout);
  // To this one URL, once. It has no effect on other calls.
  Task<Result<Reply>> call_at(std::string url, Request request, Duration timeout);
  // The timeout for a call that nobody waits on: short, so that a stuck member is left in time. It doubles
  // with each timeout, since a new connection only adds to the load of a busy etcd.
  [[nodiscard]] Duration patience() const;
  // Blocks, and ignores the outcome.
  void call_and_wait(const Request& request, Duration timeout);

  // A stream cannot wait for a login, so this comes before it.
  Task<Result<>> log_in() { return login_.ready(loop_.now() + 2 * patience()); }
  // `on_reply` gets each reply of a stream, and an error when the stream ends.
  Http::Id stream(const Request& request, const std::function<void(Result<Reply>)>& on_reply);
  void cancel(Http::Id stream) { http_.cancel(stream); }

  // Changes with each move to another endpoint.
  [[nodiscard]] uint64_t epoch() const { return epoch_; }
  [[nodiscard]] bool still_at(uint64_t epoch) const { return (epoch_ - epoch) % endpoints_.size() == 0; }
  // Leaves the endpoint of `epoch`, unless it has been left already.
  void blame(uint64_t epoch, const Error& why);

  // `observer` gets the revision in each answer to a call.
  void on_revision(std::function<void(Revision)> observer) { observer_ = std::move(observer); }
  [[nodiscard]] Revision newest_revision() const { return newest_revision_; }
  [[nodiscard]] const std::vector<std::string>& endpoints() const { return endpoints_; }
  [[nodiscard]] const Messages& messages() const { return messages_; }

 private:
  [[nodiscard]] const std::string& endpoint() const { return endpoints_[epoch_ % endpoints_.size()]; }
  [[nodiscard]] HttpRequest addressed(const Request& request, Duration timeout, std::string token) const;
  Task<Result<Reply>> send(Request request, Instant deadline, std::string token);
  Task<Result<Reply>> send_to(std::string url, Request request, Duration timeout, std::string token);
  Task<> check_token(std::string token);

  Loop& loop_;
  std::vector<std::string> endpoints_;
  Messages messages_;
  Http http_;
  uint64_t epoch_;
  bool failing_ = false;
  std::string refusal_;  // The last that was logged.
  Instant wary_until_;
  Duration wary_patience_{};
  Revision newest_revision_ = 0;
  std::function<void(Revision)> observer_;
  Login login_;
  bool checking_token_ = false;
  Scope scope_;
};

// Waits that grow after each failure, with jitter, so that a thousand helpers do not swamp a recovering etcd.
class Backoff {
 public:
  Backoff(Loop& loop, Duration first, Duration most)
      : loop_(loop), first_(first), most_(most), next_(first) {}
  Duration next() { return jittered(loop_, std::exchange(next_, std::min(2 * next_, most_))); }
  void reset() { next_ = first_; }

 private:
  Loop& loop_;
  Duration first_;
  Duration most_;
  Duration next_;
};

}  // namespace tp::etcd

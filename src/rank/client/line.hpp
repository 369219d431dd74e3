// A rank's line to an uplink: to the shared one while that shows life, and otherwise to one of its own.
#pragma once

#include "rank/client/pipe.hpp"
#include "rank/client/shared_uplink.hpp"
#include "rank/uplink/uplink.hpp"

namespace tp {

class Line {
 public:
  // One call's end of the line, for what must follow that call.
  struct End {
    Rpc* rpc = nullptr;
    LinkId link = 0;
  };

  // `pool` is for the private uplink.
  Line(Loop& loop, Network& pool, Seeds seeds, std::optional<SharedUplink> shared);

  // True if the shared uplink has failed lately, so that the next call goes to the private one.
  [[nodiscard]] bool falls_back();
  // True if the shared uplink's ranks take turns at compressing.
  [[nodiscard]] bool lacks_cores() const { return lacks_cores_; }
  // If the uplink dies or falls silent, the call fails with kUnavailable, and the next goes to another.
  template <class Request>
  End call(const Request& request, std::function<void(Result<typename Request::Reply>)> done) {
    return call_at(connect(), request, {}, std::move(done));
  }
  // The same, for a block of a run whose declaration the pool has accepted.
  template <class Request>
  End call(const Declaration& run, const Request& request, Buffers payload,
           std::function<void(Result<typename Request::Reply>)> done) {
    return call_at(attach(run), request, std::move(payload), std::move(done));
  }
  // Gives the uplink such a declaration, unless it has it.
  End attach(const Declaration& run);
  // After this, no buffer that was lent to a call is read.
  void return_buffers() const;

  std::function<void(const Fetch&)> on_fetch;
  std::function<void(const Shrink&)> on_shrink;
  std::function<void(const Beat&)> on_beat;

 private:
  static constexpr Duration kForEver = 24h * 365;
  struct Private {
    Private(Loop& loop, Network& pool, Seeds seeds)
        : pipe(loop),
          uplink(loop, pipe.far(), pool, std::move(seeds), kLeastStripedBytes, true),
          rpc(loop, pipe.near()),
          link(rpc.open({})) {}
    Pipe pipe;
    Uplink uplink;
    Rpc rpc;
    LinkId link;
    std::set<RunId> attached;
  };

  template <class Request>
  End call_at(End end, const Request& request, Buffers payload,
              std::function<void(Result<typename Request::Reply>)> done) {
    const std::shared_ptr<void> waiting = end.rpc == shared_rpc_.get() ? watched_call() : nullptr;
    end.rpc->call(end.link, request, {.patience = kForEver, .payload = std::move(payload)},
                  [this, end, waiting, done = std::move(done)](auto reply) {
                    if (waiting && reply) has_answered_ = true;
                    // It was the last, so the watch would only wake an idle rank.
                    if (waiting && reply && calls_.use_count() == 2) watch_.reset();
                    // Whatever ended the link, such as a stranger at its address, is no word of the pool's.
                    if (waiting && !reply && !end.rpc->is_open(end.link))
                      reply.error().code = Code::kUnavailable;
                    done(std::move(reply));
                  });
    return end;
  }
  End connect();
  void listen_to(Rpc& rpc);
  std::shared_ptr<void> watched_call();
  [[nodiscard]] Instant silent_since() const;
  [[nodiscard]] Duration patience_left() const;
  [[nodiscard]] bool is_only_busy(std::optional<Duration>& first_look) const;
  Task<> watch();

  Loop& loop_;
  Network& pool_;
  Seeds seeds_;
  std::optional<SharedUplink> shared_;
  std::unique_ptr<Rpc> shared_rpc_;
  LinkId shared_link_ = 0;
  std::set<RunId> attached_;
  bool has_answered_ = false;  // On this link.
  bool is_first_link_ = true;
  Instant private_until_;
  std::unique_ptr<Private> private_;
  std::shared_ptr<bool> calls_ =
      std::make_shared<bool>();  // Each that waits on the shared link holds a copy.
  Instant waits_since_;
  Instant excused_;  // The uplink's silence.
  uint32_t beats_every_ = 1;
  bool lacks_cores_ = false;
  std::optional<Scope> watch_;
};

}  // namespace tp

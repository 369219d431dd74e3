// Keeps a helper's ShardRoutes up to date while it has packs to write, and keeps those packs from waiting for
// a shard or a catalog that they do not need.
#pragma once

#include "helper/hold/shard_routes.hpp"
#include "helper/node/node.hpp"
#include "helper/node/shard_log.hpp"

namespace tp {

class ShardWatch {
 public:
  explicit ShardWatch(Node& node) : node_(node) {}

  [[nodiscard]] ShardRoutes& routes() { return routes_; }
  [[nodiscard]] const ShardRoutes& routes() const { return routes_; }
  // Call it before the first use of routes(). It asks no server.
  Task<Result<>> learn_table();
  // Sends the probes that are due, and does not wait for them.
  void probe(bool all = false);
  // An assembler has found that the shard does not answer, or lacks a pack.
  void doubt(std::optional<ShardId> shard);

  enum class Needs : uint8_t { kCatalog, kEveryShard };
  // As Node::in_store(), for work that gives a Result and that a pack can do without. On shards it gives
  // nothing if a part of the store that the work `needs` does not answer.
  template <class Work, class... Args, class Outcome = std::invoke_result_t<Work, Store&, const Args&...>>
  Task<std::optional<Outcome>> unless_ill(Needs needs, Lane lane, Work work, Args... args) {
    probe();
    if (is_ill(needs)) co_return std::nullopt;
    const Inbox<Outcome> answer = node_.in_store(lane, std::move(work), std::move(args)...);
    for (;;) {
      std::optional<Outcome> outcome = co_await answer.until(next_probe());
      if (outcome ? is_outage(*outcome) : is_ill(needs)) co_return std::nullopt;
      if (outcome) co_return outcome;
      probe(true);
    }
  }
  // As Node::in_store(), for work whose last argument is the shards to leave out. It begins again whenever
  // another is found to be silent.
  template <class Work, class... Args,
            class Outcome = std::invoke_result_t<Work, Store&, const Args&..., const std::set<ShardId>&>>
  Task<Outcome> around_silent_shards(Lane lane, Work work, Args... args) {
    if (const Result<> known = co_await learn_table(); !known) co_return fail(known.error());
    for (;;) {
      const std::set<ShardId> silent = routes_.silent_shards(node_.loop.now());
      const Inbox<Outcome> answer = node_.in_store(lane, work, args..., silent);
      do {
        std::optional<Outcome> outcome = co_await answer.until(next_probe());
        probe(!outcome || is_outage(*outcome));
        if (outcome) co_return std::move(*outcome);
      } while (std::ranges::includes(silent, routes_.silent_shards(node_.loop.now())));
    }
  }
  // For a file that is no pack. It has no id unless the store has shards.
  [[nodiscard]] std::string name_on_a_shard(const std::string& name, uint64_t bytes) const;

  ShardLog log;

 private:
  [[nodiscard]] Instant next_probe() const {
    return routes_.is_sharded() ? node_.loop.now() + kShardPatience / 2 : Instant::max();
  }
  [[nodiscard]] bool is_ill(Needs needs) const;
  template <class T>
  [[nodiscard]] bool is_outage(const Result<T>& outcome) const {
    return routes_.is_sharded() && !outcome &&
           (outcome.error().code == Code::kUnavailable || outcome.error().code == Code::kTimeout);
  }
  Task<> ask(ShardId shard);

  Node& node_;
  ShardRoutes routes_;
  Scope scope_;
};

}  // namespace tp

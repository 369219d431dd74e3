#include "helper/core/part_desk.hpp"

#include "common/async/heartbeat.hpp"
#include "common/format/layout.hpp"
#include "common/protocol/tuning.hpp"
#include "common/store/results.hpp"
#include "helper/core/block_search.hpp"
#include "helper/hold/vouching.hpp"
#include "helper/node/catch_up.hpp"

namespace tp {

class PartDesk::Search {
 public:
  Search(Node& node, Presence& presence, ShardCalls& shards, const FindParts& request)
      : node_(node),
        presence_(presence),
        step_(request.step),
        packs_(node, shards, step_, PackSearch::Purpose::kToReport) {
    for (const auto& [key, holders] : request.parts) sought_[key] = holders;
  }

  // A record may move between helpers during a round, so it is lost only if two complete ones miss it. It may
  // also move to the store, so that has the last word.
  Task<Result<FindParts::Reply>> run() {
    co_await ask_holders();
    if (sought_.empty()) co_return found_;
    const Result<> first_round = co_await look_everywhere();
    if (sought_.empty()) co_return found_;
    Result<> is_complete = co_await catch_up_with_etcd(node_);
    if (is_complete) is_complete = co_await rebuild_from_stripes();
    if (is_complete) is_complete = co_await look_everywhere();
    if (is_complete && !first_round && !sought_.empty()) is_complete = co_await look_everywhere();
    if (is_complete && !sought_.empty()) is_complete = co_await look_in_store_after_helpers();
    if (!is_complete) {
      co_return fail(Code::kUnavailable, "an earlier part of the step is out of reach: {}",
                     is_complete.error().message);
    }
    for (const auto& [key, holders] : sought_) found_.lost.push_back(key);
    co_return found_;
  }

 private:
  Task<> ask_holders() {
    const auto may_vouch = [this](Incarnation holder) {
      return node_.directory.helper(holder) != nullptr || presence_.has_drained(holder);
    };
    std::vector<HeldBlock> parts;
    for (const auto& [key, holders] : sought_) {
      if (std::ranges::any_of(holders, may_vouch)) parts.push_back({key, holders});
    }
    const Instant now = node_.loop.now();
    const std::vector<bool> is_held =
        co_await confirm_blocks(node_, presence_, step_, parts, now, now + kMostLate);
    for (size_t i = 0; i < parts.size(); ++i) {
      if (is_held[i] && sought_.erase(parts[i].key) > 0) found_.held.push_back(parts[i]);
    }
  }

  // Neither waits for the other, since the store may hang or a helper be paused. An error says where it could
  // not look for what is still sought.
  Task<Result<>> look_everywhere() {
    node_.count("earlier_part_searched_for");
    const Inbox<Result<>> outcomes(node_.loop);
    Scope looks;
    looks.spawn(ask_store(outcomes));
    looks.spawn(ask_everyone(outcomes));
    Result<> is_complete;
    for (int left = 2; left > 0 && !sought_.empty(); --left) {
      const Result<> outcome = co_await outcomes;
      if (!outcome) is_complete = outcome;
    }
    co_return sought_.empty() ? Result<>() : is_complete;
  }

  // A round reads the store before the helpers answer. One may have stored a record or its stripe in between,
  // and dropped its own copy.
  Task<Result<>> look_in_store_after_helpers() {
    Result<> is_complete = co_await look_in_store();
    if (!is_complete || sought_.empty() || !packs_.has_seen_stripes()) co_return is_complete;
    is_complete = co_await rebuild_from_stripes();
    if (is_complete) is_complete = co_await look_in_store();
    co_return is_complete;
  }

  // The next look in the store finds what this has made.
  Task<Result<>> rebuild_from_stripes() {
    std::set<RecordKey> keys;
    for (const auto& [key, holders] : sought_) keys.insert(key);
    const Result<bool> rebuilt = co_await packs_.rebuild(std::move(keys));
    co_return rebuilt.map([](bool /*has_made_any*/) {});
  }

  Task<> ask_store(Inbox<Result<>> outcomes) {
    const Result<> outcome = co_await look_in_store();
    outcomes.push(outcome);
  }

  Task<Result<>> look_in_store() {
    std::set<Incarnation> likely;
    for (const auto& [key, holders] : sought_) likely.insert(holders.begin(), holders.end());
    const Result<> begun = co_await packs_.look_everywhere(ShardCalls::Patience::kUntilSilent, likely);
    if (!begun) co_return begun;
    while (!sought_.empty()) {
      const std::optional<FoundPack> pack = co_await packs_.next();
      if (!pack) break;
      for (const PackEntry& entry : pack->entries) sought_.erase({entry.header.slot, entry.header.digest});
    }
    if (sought_.empty()) co_return Result<>();
    const Result<bool> is_published =
        co_await node_.in_store(Lane::kControl, has_file, layout::manifest(step_.run, step_.step));
    if (is_published == true) sought_.clear();
    co_return packs_.doubt() ? fail(*packs_.doubt()) : is_published.map([](bool /*is_published*/) {});
  }

  // The store has a start: after a shrink it has the parts of thousands of writers.
  Task<> ask_everyone(Inbox<Result<>> outcomes) {
    co_await sleep(node_.loop, kLeastLate);
    const ListHeld question{{step_}};
    const Inbox<HelpersListing> listings(node_.loop);
    Result<> is_complete;
    for (size_t left = ask_what_is_held(node_, question, listings); left > 0 && !sought_.empty(); --left) {
      const HelpersListing listing = co_await listings;
      if (!listing.held) {
        is_complete = fail(Code::kUnavailable, "helper '{}' does not answer", listing.helper.id);
        continue;
      }
      for (const RecordKey& key : listing.held->front()) {
        auto part = sought_.extract(key);
        if (!part) continue;
        part.mapped().resize(1);
        part.mapped().push_back(listing.helper.incarnation);
        found_.held.push_back({key, std::move(part.mapped())});
      }
    }
    outcomes.push(is_complete);
  }

  Node& node_;
  Presence& presence_;
  StepName step_;
  PackSearch packs_;  // The writer of a pack that is not durable still has its records.
  std::map<RecordKey, Holders> sought_;
  FindParts::Reply found_;
};

PartDesk::PartDesk(Node& node, Presence& presence, SeatDesk::Admit admit)
    : node_(node), presence_(presence), admit_(std::move(admit)) {
  node_.rpc.serve<FindParts>(Access::kAnyKey, [this](FindParts request, const Caller& caller) {
    scope_.spawn(answer(std::move(request), caller));
  });
}

Task<> PartDesk::answer(FindParts request, Caller caller) {
  caller.expedite_next();
  if (const Result<RunRef> run = admit_(request.step.run, caller.principal()); !run)
    co_return caller.refuse(run.error());
  const Heartbeat heartbeat(node_.loop, caller, kLongestHold);
  Search search(node_, presence_, shards_, request);
  const Result<FindParts::Reply> found = co_await search.run();
  caller.reply(found);
}

}  // namespace tp

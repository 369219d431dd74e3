#include "helper/core/block_search.hpp"

#include "common/format/layout.hpp"
#include "common/store/results.hpp"
#include "helper/hold/if_up.hpp"

namespace tp {
namespace {

constexpr Duration kReportWaitsForSearch = 150ms;  // Operators give a report half a second.
constexpr Duration kListingPatience = 1s;
constexpr size_t kStoreCallsOfASearch = 256;
constexpr size_t kLeastCallsForAStep = 3;  // Its folder, one pack's index and its manifest.

// Each block was saved on two helpers at least, and one that drains passes its records on.
bool has_lost_two_lives(const Directory& directory) {
  size_t lost = 0;
  for (const auto& [id, helper] : directory.helpers())
    lost += helper.former.size() + (if_up(directory, helper.identity.incarnation) == nullptr ? 1 : 0);
  return lost >= 2;
}

}  // namespace

size_t ask_what_is_held(Node& node, const ListHeld& question, const Inbox<HelpersListing>& listings) {
  for (const auto& [id, entry] : node.directory.helpers()) {
    const Identity& helper = entry.identity;
    if (if_up(node.directory, helper.incarnation) == nullptr) {
      const ListHeld::Reply nothing(question.steps.size());
      listings.push({helper, entry.state == HelperState::kLost ? std::optional(nothing) : std::nullopt});
      continue;
    }
    const LinkId link = node.peers.link(helper.address);
    node.rpc.call(
        link, ListHeld{question.steps, helper.incarnation}, {.patience = kListingPatience},
        [&node, link, listings, helper, steps = question.steps.size()](Result<ListHeld::Reply> held) {
          if (!held && held.error().code == Code::kTimeout) node.peers.reset_if_dead(link, kListingPatience);
          const bool fits = held && held->size() == steps;
          listings.push({helper, fits ? std::optional(std::move(*held)) : std::nullopt});
        });
  }
  return node.directory.helpers().size();
}

BlockSearch::BlockSearch(Node& node, const Members& members, const Holdings& holdings, const Stripes& stripes)
    : node_(node), members_(members), holdings_(holdings), stripes_(stripes) {
  node_.directory.observe([this] { has_changed_ = true; });
  node_.rpc.serve<ListHeld>(Access::kPoolKey, [this](const ListHeld& question, const Caller& caller) {
    if (question.to != node_.self.incarnation)
      return caller.refuse({Code::kUnavailable, "another helper has this address"});
    if (!holdings_.recovered()) return caller.refuse({Code::kUnavailable, "the helper is reading its disk"});
    ListHeld::Reply held;
    for (const StepName& step : question.steps) held.push_back(held_of(step));
    caller.reply(held);
  });
}

std::vector<RecordKey> BlockSearch::held_of(const StepName& step) const {
  std::vector<RecordKey> keys;
  for (const HeldRef& held : holdings_.of(step)) keys.push_back(held->version.key);
  for (const StripeRef& stripe : stripes_.of(step)) {
    if (stripe->is_broken()) continue;
    for (const HeldStripe::Member& member : stripe->members) {
      if (!member.is_safe()) keys.push_back(member.version.key);
    }
  }
  return keys;
}

size_t BlockSearch::sought() const {
  size_t count = 0;
  for (const auto& [step, blocks] : sought_) count += blocks.keys.size();
  return count;
}

void BlockSearch::refresh(std::function<void()> then) {
  if (!is_searching_ && (missing_ + unchecked_ + sought() > 0 ||
                         (std::exchange(has_changed_, false) && has_lost_two_lives(node_.directory)))) {
    is_searching_ = true;
    scope_.spawn(search());
  }
  if (!is_searching_) return then();
  scope_.spawn(call_after_search(std::move(then)));
}

Task<> BlockSearch::call_after_search(std::function<void()> then) {
  co_await searched_.until(node_.loop.now() + kReportWaitsForSearch);
  then();
}

// The store comes last, since records move there.
Task<> BlockSearch::search() {
  co_await read_ledgers();
  if (!sought_.empty()) co_await ask_helpers();
  co_await look_in_store();
  is_searching_ = false;
  searched_.notify();
}

// Any holder but the first may have only parity.
Task<> BlockSearch::read_ledgers() {
  std::map<StepName, PacksRead> known = std::exchange(stored_, {});
  size_t in_this_turn = 0;
  // The other copies are of folders that have left the store, with all that was published there.
  Copies copies;
  for (const auto& [id, run] : node_.directory.runs())
    std::ranges::copy(members_.of_run(id), std::back_inserter(copies));
  for (const std::shared_ptr<Member>& member : copies) {
    const std::vector<StepIndex> indexes = member->acceptor().steps_with_votes();
    for (const StepIndex index : indexes) {
      const StepName step{member->run(), index};
      if (!stored_.contains(step)) sought_.erase(step);
      stored_.insert(known.extract(step));
      const PacksRead& stored = stored_[step];
      for (const Vote& vote : member->acceptor().votes_of(index)) {
        ++in_this_turn;
        const RecordKey key{vote.slot, vote.digest};
        if (vote.holders.empty() || stored.has(key)) continue;
        if (if_up(node_.directory, vote.holders.front()) != nullptr) continue;
        SoughtBlocks& blocks = sought_[step];
        blocks.keys.insert(key);
        blocks.holders.insert(vote.holders.begin(), vote.holders.end());
      }
      if (in_this_turn < Acceptor::kRegistersAtOnce) continue;
      in_this_turn = 0;
      co_await sleep(node_.loop, 1ms);
    }
  }
  std::erase_if(sought_, [this](const auto& entry) { return !stored_.contains(entry.first); });
}

Task<> BlockSearch::ask_helpers() {
  ListHeld question;
  for (const auto& [step, blocks] : sought_) question.steps.push_back(step);
  const Inbox<HelpersListing> listings(node_.loop);
  for (size_t left = ask_what_is_held(node_, question, listings); left > 0; --left) {
    const HelpersListing listing = co_await listings;
    for (size_t i = 0; listing.held && i < question.steps.size(); ++i) {
      for (const RecordKey& key : (*listing.held)[i]) sought_.at(question.steps[i]).keys.erase(key);
    }
  }
}

// One that lacked blocks comes first, so that its alert does not come and go.
std::vector<StepName> BlockSearch::steps_to_look_at() const {
  std::vector<StepName> steps;
  for (const auto& [step, blocks] : sought_) {
    const bool lacked_some = stored_.at(step).lacked_some;
    if (!blocks.keys.empty()) steps.insert(lacked_some ? steps.begin() : steps.end(), step);
  }
  return steps;
}

// It ends at the first step that lacks a block or cannot be read, since the pool then bears no failure.
Task<> BlockSearch::look_in_store() {
  size_t calls_left = kStoreCallsOfASearch;
  size_t missing = 0;
  size_t unchecked = 0;
  const std::vector<StepName> steps = steps_to_look_at();
  for (const StepName& step : steps) {
    if (calls_left < kLeastCallsForAStep || missing + unchecked > 0) break;
    const Outcome outcome = co_await read_further_packs(step, calls_left);
    stored_.at(step).lacked_some = outcome == Outcome::kLacksSome;
    if (outcome != Outcome::kOpen)
      (outcome == Outcome::kLacksSome ? missing : unchecked) = sought_.at(step).keys.size();
  }
  missing_ = missing;
  unchecked_ = unchecked;
  if (missing + unchecked > 0) sought_.clear();
}

Task<BlockSearch::Outcome> BlockSearch::read_further_packs(StepName step, size_t& calls_left) {
  SoughtBlocks& blocks = sought_.at(step);
  PacksRead& read = stored_.at(step);
  if (!read.search)
    read.search = std::make_unique<PackSearch>(node_, shards_, step, PackSearch::Purpose::kToReport);
  calls_left -= kLeastCallsForAStep - 1;
  const Result<> begun =
      co_await read.search->look_everywhere(ShardCalls::Patience::kUntilSilent, blocks.holders);
  bool is_over = !begun;
  while (!is_over && calls_left > 0 && !blocks.keys.empty()) {
    const std::optional<FoundPack> pack = co_await read.search->next();
    is_over = !pack;
    if (!pack) break;
    --calls_left;
    for (const PackEntry& entry : pack->entries)
      blocks.keys.erase(*read.records.insert({entry.header.slot, entry.header.digest}).first);
  }
  if (blocks.keys.empty()) co_return Outcome::kOpen;
  const Result<bool> is_published =
      co_await node_.in_store(Lane::kBulk, has_file, layout::manifest(step.run, step.step));
  read.is_published = is_published.value_or(false);
  if (read.is_published) {
    blocks.keys.clear();
    co_return Outcome::kOpen;
  }
  if (!begun || !is_published || read.search->doubt()) co_return Outcome::kUnreadable;
  co_return is_over ? Outcome::kLacksSome : Outcome::kOpen;
}

}  // namespace tp

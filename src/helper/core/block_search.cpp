#include "helper/core/block_search.hpp"

#include "common/store/results.hpp"
#include "helper/hold/if_up.hpp"

namespace tp {
namespace {

constexpr Duration kReportWaitsForSearch = 150ms;  // Operators give a report half a second.
constexpr Duration kListingPatience = 1s;

// Each block was saved on two helpers at least, and one that drains passes its records on.
bool has_lost_two_lives(const Directory& directory) {
  size_t lost = 0;
  for (const auto& [id, helper] : directory.helpers())
    lost += helper.former.size() + (if_up(directory, helper.identity.incarnation) == nullptr ? 1 : 0);
  return lost >= 2;
}

// What cannot be read now is tried again by the next search.
PacksRead read_further_packs(Store& store, const StepName& step, PacksRead read) {
  const Result<std::vector<StoreEntry>> files = store.list(layout::step_folder(step.run, step.step));
  read.is_whole = files || files.error().code == Code::kNotFound;
  for (const StoreEntry& file : files.value_or(std::vector<StoreEntry>())) {
    if (!file.is_file_ending(layout::kPackSuffix) || read.names.contains(file.name)) continue;
    const auto index = read_pack_index(store, layout::step_file(step.run, step.step, file.name));
    if (!index && index.error().code != Code::kCorrupt) read.is_whole = false;
    if (!index) continue;
    read.names.insert(file.name);
    for (const PackEntry& entry : *index) read.records.insert({entry.header.slot, entry.header.digest});
  }
  const Result<bool> is_published = has_file(store, layout::manifest(step.run, step.step));
  read.is_published = is_published.value_or(false);
  read.is_whole = read.is_whole && is_published.has_value();
  return read;
}

}  // namespace

BlockSearch::BlockSearch(Node& node, const Members& members, const Holdings& holdings, const Stripes& stripes)
    : node_(node), members_(members), holdings_(holdings), stripes_(stripes) {
  node_.directory.observe([this] { has_changed_ = true; });
  node_.rpc.serve<ListHeld>(Access::kPoolKey, [this](const ListHeld& question, const Caller& caller) {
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
  for (const auto& [step, keys] : sought_) count += keys.size();
  return count;
}

void BlockSearch::refresh(std::function<void()> then) {
  if (!is_searching_ && (missing_ + unchecked_ > 0 ||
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
  missing_ = unchecked_ = 0;
  for (const auto& [step, keys] : sought_) (stored_.at(step).is_whole ? missing_ : unchecked_) += keys.size();
  sought_.clear();
  is_searching_ = false;
  searched_.notify();
}

// Any holder but the first may have only parity.
Task<> BlockSearch::read_ledgers() {
  std::map<StepName, PacksRead> known = std::exchange(stored_, {});
  size_t in_this_turn = 0;
  const Copies copies = members_.all();
  for (const std::shared_ptr<Member>& member : copies) {
    const std::vector<StepIndex> indexes = member->acceptor().steps_with_votes();
    for (const StepIndex index : indexes) {
      const StepName step{member->run(), index};
      stored_.insert(known.extract(step));
      const PacksRead& stored = stored_[step];
      for (const Vote& vote : member->acceptor().votes_of(index)) {
        ++in_this_turn;
        const RecordKey key{vote.slot, vote.digest};
        if (vote.holders.empty() || stored.is_published || stored.records.contains(key)) continue;
        if (if_up(node_.directory, vote.holders.front()) == nullptr) sought_[step].insert(key);
      }
      if (in_this_turn < Acceptor::kRegistersAtOnce) continue;
      in_this_turn = 0;
      co_await sleep(node_.loop, 1ms);
    }
  }
}

Task<> BlockSearch::ask_helpers() {
  ListHeld question;
  for (const auto& [step, keys] : sought_) question.steps.push_back(step);
  const Inbox<Answer<ListHeld::Reply>> answers(node_.loop);
  size_t awaited = 0;
  for (const auto& [id, helper] : node_.directory.helpers()) {
    if (if_up(node_.directory, helper.identity.incarnation) == nullptr) continue;
    node_.ask(helper.identity.address, question, kListingPatience, answers);
    ++awaited;
  }
  for (; awaited > 0; --awaited) {
    const Answer<ListHeld::Reply> answer = co_await answers;
    if (!answer.result || answer.result->size() != question.steps.size()) continue;
    for (size_t i = 0; i < question.steps.size(); ++i) {
      for (const RecordKey& key : (*answer.result)[i]) sought_.at(question.steps[i]).erase(key);
    }
  }
}

Task<> BlockSearch::look_in_store() {
  for (auto& [step, keys] : sought_) {
    if (keys.empty()) continue;
    PacksRead& stored = stored_.at(step);
    stored = co_await node_.in_store(Lane::kBulk, read_further_packs, step, stored);
    std::erase_if(keys,
                  [&](const RecordKey& key) { return stored.is_published || stored.records.contains(key); });
  }
}

}  // namespace tp

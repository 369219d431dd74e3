#include "publish/collector.hpp"

#include "stage/messages.hpp"
#include "store/results.hpp"

namespace tp {
namespace {

constexpr Duration kPatience = 300ms;  // A holder that is writing reports progress.

using PackIndex = std::pair<std::string, Result<std::vector<PackEntry>>>;

PackIndex read_index(Store& store, const StepName& step, const std::string& name) {
  return {name, read_pack_index(store, layout::step_file(step.run, step.step, name))};
}

// True once the directory has every helper that had joined before this call.
Task<bool> catch_up_with_etcd(Node& node) {
  const KvTransaction barrier{.puts = {{std::string(keys::kBarrier), node.self.id}}};
  const Result<KvOutcome> written = co_await node.transact(barrier);
  if (!written) co_return false;
  const Instant deadline = node.loop.now() + 2s;
  while (node.directory.revision() < written->revision && node.loop.now() < deadline)
    co_await sleep(node.loop, 10ms);
  co_return node.directory.revision() >= written->revision;
}

}  // namespace

Collector::Collector(Node& node, const Declaration& declaration, StepIndex step, std::span<const Vote> votes)
    : node_(node), declaration_(declaration), step_{declaration.id, step} {
  for (const Vote& vote : votes) missing_.emplace(vote.slot, &vote);
}

Task<Result<Collection>> Collector::collect() {
  static constexpr std::array kRounds{Round::kPackers, Round::kAllHolders, Round::kEveryone,
                                      Round::kEveryoneAgain};
  Collection collection;
  for (const Round round : kRounds) {
    if (missing_.empty() || (round == Round::kEveryoneAgain && !collection.unheard.empty())) break;
    if (round == Round::kEveryoneAgain) {
      const bool current = co_await catch_up_with_etcd(node_);
      if (!current)
        co_return fail(Code::kUnavailable, "some blocks are on no known helper, and etcd does not answer");
    } else if (round != Round::kPackers) {
      node_.count(round == Round::kEveryone ? "flush_everyone" : "flush_all_holders");
    }
    collection.unheard = co_await flush(to_ask(round), collection.missing);
    const Result<> scanned = co_await scan();
    if (!scanned) co_return fail(scanned.error());
    collection.missing.clear();
    for (const auto& [slot, vote] : missing_) collection.missing.push_back(slot);
  }
  for (auto& [slot, record] : found_) collection.records.push_back(std::move(record));
  co_return collection;
}

std::vector<Identity> Collector::to_ask(Round round) const {
  std::set<Incarnation> holders;
  for (const auto& [slot, vote] : missing_) {
    const size_t count =
        round == Round::kPackers ? std::min<size_t>(1, vote->holders.size()) : vote->holders.size();
    holders.insert(vote->holders.begin(), vote->holders.begin() + static_cast<ptrdiff_t>(count));
  }
  std::vector<Identity> helpers;
  for (const auto& [id, helper] : node_.directory.helpers()) {
    const bool silent = node_.directory.state_of(helper) == HelperState::kSilent;
    const bool wanted = round >= Round::kEveryone ? helper.state != HelperState::kLost
                                                  : holders.contains(helper.identity.incarnation) && !silent;
    if (wanted && !(round == Round::kAllHolders && failed_.contains(id))) helpers.push_back(helper.identity);
  }
  return helpers;
}

Task<std::vector<HelperId>> Collector::flush(std::vector<Identity> helpers, std::vector<Slot> slots) {
  const Inbox<Answer<NoReply>> answers(node_.loop);
  Flush request{step_, std::move(slots), {}};
  for (size_t i = 0; i < helpers.size(); ++i) {
    request.to = helpers[i].id;
    node_.ask(helpers[i].address, request, kPatience, answers, i);
  }
  std::vector<HelperId> unheard;
  for (size_t awaited = helpers.size(); awaited > 0; --awaited) {
    const Answer<NoReply> answer = co_await answers;
    if (!answer.result) unheard.push_back(helpers[answer.from].id);
  }
  failed_.insert(unheard.begin(), unheard.end());
  co_return unheard;
}

// Packs also hold refused and duplicate records. Only one with the decided digest, which fits the
// declaration, counts.
Task<Result<>> Collector::scan() {
  const std::string folder = layout::step_folder(step_.run, step_.step);
  const Result<std::vector<StoreEntry>> files = co_await node_.in_store(Lane::kControl, &Store::list, folder);
  if (!files) co_return fail(files.error());
  const Inbox<PackIndex> indexes(node_.loop);
  size_t awaited = 0;
  for (const StoreEntry& file : *files) {
    if (file.name.starts_with('.') || !file.name.ends_with(layout::kPackSuffix)) continue;
    if (!scanned_.insert(file.name).second) continue;
    node_.in_store(indexes, Lane::kControl, read_index, step_, file.name);
    ++awaited;
  }
  for (; awaited > 0; --awaited) {
    PackIndex index = co_await indexes;
    if (!index.second && index.second.error().code == Code::kCorrupt) continue;
    if (!index.second) co_return fail(index.second.error());
    for (PackEntry& entry : *index.second) {
      const auto wanted = missing_.find(entry.header.slot);
      if (wanted == missing_.end() || entry.header.step != step_.step ||
          entry.header.digest != wanted->second->digest || !check_declared(declaration_, entry.header)) {
        node_.count("surplus_record_ignored");
        continue;
      }
      found_.emplace(wanted->first, PackedRecord{index.first, std::move(entry)});
      missing_.erase(wanted);
    }
  }
  co_return Result<>();
}

}  // namespace tp

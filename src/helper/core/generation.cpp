#include "helper/core/generation.hpp"

#include "helper/node/take_over_keys.hpp"

namespace tp {
namespace {

constexpr Duration kPatienceForGeneration = 1s;
constexpr Duration kFirstGenerationPause = 100ms;
constexpr Duration kLongestGenerationPause = 5s;
constexpr Duration kMovedFolderPause = 500ms;
constexpr size_t kMostGenerations = 64;

}  // namespace

Generation::Generation(Node& node, Generations known, std::function<void(Generations)> note)
    : node_(node), known_(std::move(known)), note_(std::move(note)), changed_(node.loop) {
  node_.serve(this, &Generation::on_question);
  node_.directory.observe([this] {
    if (node_.directory.helpers_changed()) changed_.ring();
  });
  scope_.spawn(follow_oldest());
}

void Generation::take(const Generations& heard) {
  const Generations before = known_;
  for (const uint64_t generation : heard) {
    if (std::ranges::count(known_, generation) == 0) known_.push_back(generation);
  }
  if (known_.size() > kMostGenerations) known_.erase(known_.begin(), known_.end() - kMostGenerations);
  if (known_ != before) note_(known_);
}

Task<> Generation::follow_oldest() {
  Incarnation followed{};
  for (Duration pause = kFirstGenerationPause;;) {
    const Directory& directory = node_.directory;
    if (!directory.is_active(node_.self.incarnation) ||
        directory.by_age().front()->identity.incarnation == followed) {
      co_await changed_;
      continue;
    }
    const Identity oldest = directory.by_age().front()->identity;
    Generations heard = known_;
    if (heard.empty()) heard.push_back(node_.loop.random());
    if (!node_.is_oldest()) {
      const Inbox<Answer<Generations>> answers(node_.loop);
      node_.ask(oldest.address, AskGeneration{node_.self.incarnation}, kPatienceForGeneration, answers);
      const Answer<Generations> answer = co_await answers;
      heard = answer.result.value_or(Generations());
    }
    if (!heard.empty()) {
      take(heard);
      followed = oldest.incarnation;
      pause = kFirstGenerationPause;
      continue;
    }
    co_await sleep(node_.loop, jittered(node_.loop, pause));
    pause = std::min(2 * pause, kLongestGenerationPause);
  }
}

void Generation::on_question(const AskGeneration& question, const Caller& caller) {
  if (question.has_moved) return scope_.spawn(answer_moved(question.asker, caller));
  caller.reply(node_.directory.has_listed(question.asker) ? known_ : Generations());
}

Task<> Generation::answer_moved(Incarnation asker, Caller caller) {
  const KvTransaction absent{.unchanged = {{keys::moved(asker), 0}}};
  const Result<KvOutcome> outcome = co_await node_.transact(absent);
  const bool has_same_etcd = outcome && !outcome->won;
  caller.reply(has_same_etcd ? known_ : Generations());
}

MovedFolder::MovedFolder(Loop& loop, Network& network, Kv& kv, Generations known, const std::string& label,
                         std::function<void(Generations)> let_in)
    : loop_(loop), kv_(kv), self_(Incarnation{loop.random()}), rpc_(loop, network) {
  kv_.hold(keys::moved(self_), label);
  kv_.watch(std::string(keys::kWatched), [this](const KvUpdate& update) { directory_.apply(update); });
  scope_.spawn(wait(std::move(known), std::move(let_in)));
}

Inbox<Result<KvOutcome>> MovedFolder::transact(KvTransaction transaction) {
  const Inbox<Result<KvOutcome>> outcome(loop_);
  kv_.transact(std::move(transaction),
               [outcome](Result<KvOutcome> result) { outcome.push(std::move(result)); });
  return outcome;
}

Task<> MovedFolder::wait(Generations known, std::function<void(Generations)> let_in) {
  for (;; co_await sleep(loop_, jittered(loop_, kMovedFolderPause))) {
    const bool has_operators_word = co_await is_taken_over();
    if (has_operators_word) {
      known.clear();
      break;
    }
    const Generations told = co_await ask_any_helper();
    if (std::ranges::find_first_of(told, known) != told.end()) break;
  }
  const KvTransaction removal{.deletes = {keys::moved(self_), keys::taken_over(keys::moved(self_))}};
  co_await transact(removal);
  let_in(std::move(known));
}

Task<bool> MovedFolder::is_taken_over() {
  const KvTransaction absent{.unchanged = {{keys::taken_over(keys::moved(self_)), 0}}};
  const Result<KvOutcome> outcome = co_await transact(absent);
  co_return outcome && !outcome->won;
}

Task<Generations> MovedFolder::ask_any_helper() {
  const std::vector<const HelperEntry*>& active = directory_.ring();
  if (active.empty()) co_return Generations();
  const LinkId link = peers_.link(active[loop_.random() % active.size()]->identity.address);
  const Inbox<Result<Generations>> answers(loop_);
  rpc_.call(link, AskGeneration{self_, true}, {.patience = kPatienceForGeneration},
            [answers](Result<Generations> answer) { answers.push(std::move(answer)); });
  const Result<Generations> answer = co_await answers;
  if (!answer) peers_.reset(link);
  co_return answer.value_or(Generations());
}

}  // namespace tp

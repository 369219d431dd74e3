#include "ledger/tenure.hpp"

#include "ledger/correction.hpp"
#include "store/claims.hpp"

namespace tp {
namespace {

constexpr Duration kTenurePatience = 100ms;  // Under the time after which a vote is late.
constexpr Duration kTenurePause = 250ms;
constexpr Duration kPatienceAfterPause = 1500ms;  // A pause is what lets a living pool be taken for gone.
constexpr Duration kTenureBeat = 1s;

}  // namespace

Tenure::Tenure(Node& node, Members& members) : node_(node), members_(members), awake_(node.loop.now()) {
  members_.screen_votes(*this);
  scope_.spawn(forget_old());
}

Admission Tenure::admit(const Member& member) {
  Run& run = renewed(member.run());
  if (!run.tenancy.allows(member.name().generation, member.name().origin.sequence)) {
    run.renew_at = std::min(run.renew_at, node_.loop.now() + kTenurePause);
    return Admission::kRefused;
  }
  return node_.loop.now() < run.good_until ? Admission::kNow : Admission::kLater;
}

void Tenure::hold(const RunId& run, std::function<void()> retry) {
  renewed(run).waiting.push_back(std::move(retry));
}

Tenure::Run& Tenure::renewed(const RunId& id) {
  Run& run = runs_[id];
  if (node_.loop.now() >= run.renew_at && !std::exchange(run.asking, true)) scope_.spawn(ask(id, run));
  return run;
}

void Tenure::grant(Run& run, Instant from) {
  run.good_until = std::max(run.good_until, from + kClaimLasts);
  if (node_.loop.now() >= run.good_until) return;
  for (const auto& vote : std::exchange(run.waiting, {})) vote();
}

// When this helper last came out of a pause.
Instant Tenure::woke() {
  const Instant now = node_.loop.now();
  if (now - std::exchange(awake_, now) > kClaimLasts / 2) woke_ = now;
  return woke_;
}

// Neither an answer nor a silence counts from before a pause of this helper.
Task<> Tenure::ask(RunId id, Run& run) {
  do {
    const Instant began = node_.loop.now();
    const Inbox<Result<Tenancy>> asking = node_.in_store(Lane::kControl, read_tenancy, id);
    std::optional<Result<Tenancy>> word;
    while (!word) {
      const Instant waited_from = node_.loop.now();
      word = co_await asking.within(kTenurePatience);
      if (!word && node_.loop.now() >= woke() + kPatienceAfterPause) grant(run, waited_from);
    }
    if (*word) run.tenancy = **word;
    if (*word && !std::exchange(run.acting, true)) scope_.spawn(give_up(id, run));
    run.renew_at = began + (*word ? kClaimLasts / 2 : kTenurePause);
    grant(run, began);
  } while (!run.waiting.empty());
  run.asking = false;
}

Task<> Tenure::give_up(RunId id, Run& run) {
  const RunRef entry = node_.directory.run(id);
  const std::shared_ptr<Member> member = entry ? members_.find(id, entry->ledger.id) : nullptr;
  if (member && run.tenancy.is_adopted(member->name().generation)) {
    const Result<bool> corrected = co_await correct_entry(node_, *entry);
    if (corrected.value_or(false)) node_.count("adoption_noticed");
  }
  run.acting = false;
}

Task<> Tenure::forget_old() {
  for (;;) {
    co_await sleep(node_.loop, kTenureBeat);
    woke();
    std::erase_if(runs_, [now = node_.loop.now()](const auto& item) {
      const Run& run = item.second;
      return !run.asking && !run.acting && run.good_until < now;
    });
  }
}

}  // namespace tp

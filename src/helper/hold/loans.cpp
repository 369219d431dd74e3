#include "helper/hold/loans.hpp"

#include "helper/hold/pack_rules.hpp"

namespace tp {

void Loans::keep(const Held& held, Journal::EntryId entry) {
  if (node_.draining() ||
      !loans_.try_emplace({held.step, held.version}, Loan{entry, held.wanted_until}).second)
    return journal_.release(entry);
  if (!std::exchange(running_, true)) scope_.spawn(run());
}

std::optional<Journal::EntryId> Loans::find(const StepName& step, const RecordVersion& record) const {
  const auto loan = loans_.find({step, record});
  return loan == loans_.end() ? std::nullopt : std::optional(loan->second.entry);
}

Task<> Loans::run() {
  while (!loans_.empty()) {
    co_await sleep(node_.loop, kLookInterval);
    end_before(holdings_.full() || holdings_.refuses() ? Instant::max() : node_.loop.now());
  }
  running_ = false;
}

void Loans::end_before(Instant when) {
  std::erase_if(loans_, [&](const auto& item) {
    if (item.second.until < when) journal_.release(item.second.entry);
    return item.second.until < when;
  });
}

}  // namespace tp

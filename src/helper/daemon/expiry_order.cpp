#include "helper/daemon/expiry_order.hpp"

#include "common/store/upkeep_files.hpp"
#include "common/usage/user_settings.hpp"
#include "helper/daemon/share_order.hpp"
#include "helper/node/directory.hpp"
#include "results/reader/decisions.hpp"
#include "results/reader/removal_order.hpp"

namespace tp {
namespace {

Result<Printout> with_rule_of_user(Store& store, const std::string& user, Printout report) {
  if (user.empty()) return report;
  return expiry_of_user(store, user).map([&](const Expiry& rule) {
    report.lines.push_back(fmt::format("By the rule of user '{}', steps expire {}", user, to_string(rule)));
    return report;
  });
}

Printout report_decided(const std::vector<Deed>& deeds) {
  Printout report;
  for (const Deed& deed : deeds) {
    if (deed.kind == Deed::kAddWindow) continue;
    report.warnings.push_back(
        fmt::format("The former rule had already begun to delete {}{}, and that is now done",
                    deed.kind == Deed::kExpireRun ? "" : "steps of ", to_string(deed.run)));
  }
  return report;
}

Result<Printout> expire_for_user(Store& store, const ExpireResults& order, const Principal& who) {
  if (!who.is_pool() && (order.rule || order.user != who.user))
    return fail(Code::kDenied, "a user's rule is the operator's; a token can set those of its own runs");
  return check_user_name(*order.user)
      .and_then([&]() -> Result<std::vector<Deed>> {
        if (!order.rule) return {};
        return set_expiry_of_user(store, *order.user, *order.rule).and_then([&] {
          return settle_deeds_of_user(store, *order.user);
        });
      })
      .and_then([&](const std::vector<Deed>& deeds) {
        return with_rule_of_user(store, *order.user, report_decided(deeds));
      });
}

}  // namespace

Result<Printout> expire_as_ordered(Store& store, const ExpireResults& order, const Principal& who) {
  if (order.user) return expire_for_user(store, order, who);
  const Result<Run> run = run_if_permitted(store, order.run, who);
  if (!run) return fail(run.error());
  Result<std::vector<Deed>> deeds;
  if (order.rule) {
    const Result<uint64_t> changes = count_rule_changes(run->store(), run->id());
    deeds = changes
                .and_then([&](uint64_t now) {
                  return set_expiry_of_run(run->store(), run->id(),
                                           {*order.rule, std::min(now, order.run.rule_changes) + 1});
                })
                .and_then([&] { return settle_deeds_of_run(store, run->id()); });
  }
  if (!deeds) return fail(deeds.error());
  return expiry_of_run(run->store(), run->declaration()).and_then([&](const RunRule& rule) {
    Printout report = report_decided(*deeds);
    report.lines = {
        fmt::format("By the rule of {}, steps expire {}", to_string(run->id()), to_string(rule.expiry))};
    return with_rule_of_user(store, run->info().owner, std::move(report));
  });
}

Result<Run> run_if_permitted(Store& store, const SeenRun& seen, const Principal& who) {
  if (!who.is_pool()) {
    if (const auto owner = owner_if_permitted(store, seen.id.name, who); !owner) return fail(owner.error());
  }
  return run_as_seen(store, seen).and_then([&](const Run& run) {
    return check_owner(seen.id.name, run.info().owner, who).map([&] { return run; });
  });
}

}  // namespace tp

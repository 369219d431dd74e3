#include "helper/daemon/expiry_order.hpp"

#include "common/store/upkeep_files.hpp"
#include "common/usage/user_settings.hpp"
#include "helper/daemon/share_order.hpp"
#include "helper/node/directory.hpp"

namespace tp {
namespace {

Result<Printout> with_rule_of_user(Store& store, const std::string& user, Printout report) {
  if (user.empty()) return report;
  return expiry_of_user(store, user).map([&](const Expiry& rule) {
    report.lines.push_back(fmt::format("By the rule of user '{}', steps expire {}", user, to_string(rule)));
    return report;
  });
}

Result<Printout> expire_for_user(Store& store, const ExpireResults& order, const Principal& who) {
  if (!who.is_pool() && (order.rule || order.user != who.user))
    return fail(Code::kDenied, "a user's rule is the operator's; a token can set those of its own runs");
  return check_user_name(*order.user)
      .and_then([&] { return order.rule ? set_expiry_of_user(store, *order.user, *order.rule) : Result<>(); })
      .and_then([&] { return with_rule_of_user(store, *order.user, {}); });
}

}  // namespace

Result<Printout> expire_as_ordered(const Reader& reader, const ExpireResults& order, const Principal& who) {
  Store& store = reader.store();
  if (order.user) return expire_for_user(store, order, who);
  if (!who.is_pool()) {
    if (const auto owner = owner_if_permitted(store, order.name, who); !owner) return fail(owner.error());
  }
  const Result<Run> run = reader.unambiguous_run(order.name, order.run);
  if (!run) return fail(run.error());
  return check_owner(order.name, run->info().owner, who)
      .and_then([&] { return order.rule ? set_expiry_of_run(store, run->id(), *order.rule) : Result<>(); })
      .and_then([&] { return expiry_of_run(store, run->declaration()); })
      .and_then([&](const Expiry& rule) {
        Printout report;
        report.lines = {
            fmt::format("By the rule of {}, steps expire {}", to_string(run->id()), to_string(rule))};
        return with_rule_of_user(store, run->info().owner, std::move(report));
      });
}

}  // namespace tp

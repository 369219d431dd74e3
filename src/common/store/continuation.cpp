#include "common/store/continuation.hpp"

#include <numeric>

#include "common/store/run_folder.hpp"
#include "common/store/run_order.hpp"
#include "common/store/upkeep_files.hpp"

namespace tp {
namespace {

// A run counts its fields' periods from its first step.
StepIndex last_with_every_field(const Declaration& declaration, StepIndex most) {
  if (declaration.writers > 0) return 0;  // Its writers give their own numbers.
  uint64_t period = 1;
  for (const FieldSpec& field : declaration.fields) {
    const uint64_t factor = field.every / std::gcd<uint64_t>(period, field.every);
    if (period > most / factor) return 0;
    period *= factor;
  }
  return most - most % period;
}

// Its writers go on declaring the rule that the run began with.
Result<> hand_on_upkeep(Store& whole, const RunInfo& run, const RunInfo& next) {
  RunFolder former(whole, run.declaration.id);
  RunFolder store(whole, next.declaration.id);
  const Result<RunRule> rule = expiry_of_run(former, run.declaration);
  if (!rule) return fail(rule.error());
  return count_rule_changes(store, next.declaration.id).and_then([&](uint64_t own) {
    if (own > 0) return enlist_for_upkeep(store, next.declaration.id);
    return rule->changes > 0 ? set_expiry_of_run(store, next.declaration.id, {rule->expiry, 1})
                             : enlist_if_asked(store, next);
  });
}

}  // namespace

Result<RunInfo> continue_run(Store& store, const RunInfo& run, const std::string& name, RunUid uid) {
  if (const Result<> valid = check_name("the new run's name", name); !valid) return fail(valid.error());
  const Result<StepIndex> published = count_published(store, run.declaration.id);
  if (!published) return fail(published.error());
  RunInfo next = run;
  Declaration& declaration = next.declaration;
  declaration.id = {run.declaration.id.name, name, uid};
  declaration.first_step = run.declaration.step_number(last_with_every_field(declaration, *published));
  Result<RunInfo> first = next_sequence(store, declaration.id).and_then([&](uint64_t sequence) {
    next.sequence = sequence;
    return declare_run(store, next);
  });
  if (!first) return first;
  // The former pool may have published more since an earlier call.
  declaration.first_step = std::min(declaration.first_step, first->declaration.first_step);
  if (first->sequence > run.sequence && describe_difference(first->declaration, declaration).empty())
    return hand_on_upkeep(store, run, *first).and_then([&] { return first; });
  return fail(Code::kConflict, "{} is another run; choose a name with --as", to_string(declaration.id));
}

}  // namespace tp

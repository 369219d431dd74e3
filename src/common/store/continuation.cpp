#include "common/store/continuation.hpp"

#include <numeric>

#include "common/store/run_order.hpp"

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
    return first;
  return fail(Code::kConflict, "{} is another run; choose a name with --as", to_string(declaration.id));
}

}  // namespace tp

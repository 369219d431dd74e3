#include "helper/publish/empty_steps.hpp"

#include "common/store/results.hpp"
#include "common/store/run_folder.hpp"
#include "helper/ledger/rules.hpp"

namespace tp {
namespace {

constexpr uint64_t kEmptyManifestBytes = 128;  // About.
constexpr StepIndex kFewEmptySteps = 64;

}  // namespace

Task<std::optional<StepProblem>> charge_empty_step(Node& node, UserMeter& users, RunRef run, StepIndex step,
                                                   StepIndex end) {
  const RunId& id = run->declaration.id;
  if (end <= step + kFewEmptySteps) co_return std::nullopt;
  if (run->closed()) {
    const Result<bool> doomed =
        co_await node.in_store(Lane::kControl, in_folder_of(id, has_file), layout::deleting(id));
    if (doomed.value_or(false))
      co_return StepProblem{.message = "its run is being deleted", .permanent = true};
  }
  // A pool that stops waits for the shorter rows of them.
  if (node.draining() && has_step_to_publish(run->declaration, step, 0, true, true)) co_return std::nullopt;
  co_await users.await_news(run->owner);
  const Result<> fits = users.allowances().check_manifests(run->owner, (end - step) * kEmptyManifestBytes);
  if (!fits) co_return StepProblem{"steps with no field due are stored too, and " + fits.error().message};
  users.note_taken(run->owner, kEmptyManifestBytes);
  co_return std::nullopt;
}

}  // namespace tp

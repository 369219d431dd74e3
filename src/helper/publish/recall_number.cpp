#include "helper/publish/recall_number.hpp"

#include "common/store/step_numbers.hpp"
#include "helper/publish/recall.hpp"

namespace tp {

Task<Result<int64_t>> recall_number(Node& node, RunRef run, StepIndex step) {
  const std::vector<Slot> first_seat{0};
  Result<Digests> digests = co_await recall_digests(node, run, step, first_seat);
  if (digests) co_return number_in((*digests)[0]);
  const auto numbers = co_await node.in_store(Lane::kControl, read_step_numbers, run->declaration.id);
  if (!numbers) co_return fail(Error{Code::kUnavailable, numbers.error().message});
  if (!numbers->contains(step)) co_return fail(digests.error());
  co_return numbers->at(step);
}

}  // namespace tp

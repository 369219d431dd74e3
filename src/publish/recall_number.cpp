#include "publish/recall_number.hpp"

#include "publish/recall.hpp"

namespace tp {

Task<Result<int64_t>> recall_number(Node& node, RunRef run, StepIndex step) {
  const std::vector<Slot> first_seat{0};
  Result<Digests> digests = co_await recall_digests(node, run, step, first_seat);
  if (digests) co_return number_in((*digests)[0]);
  co_return fail(digests.error());
}

}  // namespace tp

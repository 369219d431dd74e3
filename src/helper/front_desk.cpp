#include "helper/front_desk.hpp"

#include "async/heartbeat.hpp"
#include "protocol/send.hpp"
#include "protocol/tuning.hpp"

namespace tp {
namespace {

constexpr uint32_t kMostStepsBetweenOutputs = 10'000;

// A step with no field due still gets a manifest. Readers take any declaration, so normalize() cannot do
// this.
Result<Declaration> check_empty_steps(Declaration declaration) {
  uint32_t least = 0;
  for (const FieldSpec& field : declaration.fields) {
    if (!field.is_static && (least == 0 || field.every < least)) least = field.every;
  }
  if (least <= kMostStepsBetweenOutputs) return declaration;
  return fail(
      Code::kInvalid,
      "the most frequent field has every = {}, and the limit is {}, since the steps between are stored "
      "too: give the distance between outputs as step_stride, and count `every` in outputs",
      least, kMostStepsBetweenOutputs);
}

}  // namespace

FrontDesk::FrontDesk(Node& node, Opener& opener) : node_(node), opener_(opener) {
  node_.rpc.serve<GetView>(Access::kAnyKey, [this](GetView /*request*/, const Caller& caller) {
    if (!node_.directory.loaded())
      return caller.refuse({Code::kUnavailable, "the helper has not reached etcd yet"});
    node_.count("views_sent");
    caller.reply(node_.directory.view());
  });
  node_.rpc.serve<Open>(Access::kAnyKey, [this](Open request, const Caller& caller) {
    scope_.spawn(answer_open(std::move(request.declaration), caller));
  });
}

Task<> FrontDesk::answer_open(Declaration declaration, Caller caller) {
  Result<Declaration> normalized = normalize(std::move(declaration)).and_then(check_empty_steps);
  if (!normalized) co_return caller.refuse(normalized.error());
  const Heartbeat heartbeat(node_.loop, caller, kMostLate);
  const Result<RunRef> run = co_await opener_.open(std::move(*normalized), caller.principal());
  caller.reply(run.map([this](const RunRef& /*entry*/) { return node_.directory.view(); }));
}

}  // namespace tp

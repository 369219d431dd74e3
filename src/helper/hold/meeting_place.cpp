#include "helper/hold/meeting_place.hpp"

#include "helper/hold/pack_rules.hpp"

namespace tp {

Task<std::vector<Holders>> MeetingPlace::who_else_has(StepName step, std::vector<RecordVersion> records) {
  const std::vector<const HelperEntry*>& ring = node_.directory.ring();
  std::vector<Holders> none(records.size());
  if (ring.empty()) co_return none;
  const Address address =
      ring[checksum(bytes_of(to_string(step.run)), step.step) % ring.size()]->identity.address;
  const WhoElseHas question{node_.self.incarnation, std::move(step), std::move(records)};
  Result<WhoElseHas::Reply> reply = co_await node_.rpc.ask(node_.peers.link(address), question, kProofLasts);
  co_return reply && reply->size() == none.size() ? std::move(*reply) : std::move(none);
}

void MeetingPlace::on_who_else_has(const WhoElseHas& question, const Caller& caller) {
  WhoElseHas::Reply reply;
  std::map<RecordVersion, Holders>& lately = lately_[question.step];
  const std::map<RecordVersion, Holders>& before = before_[question.step];
  for (const RecordVersion& record : question.records) {
    Holders& holders = reply.emplace_back(before.contains(record) ? before.at(record) : Holders());
    add_partners(holders, lately[record]);
    add_partners(lately[record], {question.from});
  }
  caller.reply(reply);
  if (scope_.running() == 0) scope_.spawn(forget());
}

Task<> MeetingPlace::forget() {
  while (!lately_.empty() || !before_.empty()) {
    co_await sleep(node_.loop, 2 * kSurveyInterval);
    before_ = std::exchange(lately_, {});
  }
}

}  // namespace tp

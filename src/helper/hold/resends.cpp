#include "helper/hold/resends.hpp"

#include "helper/hold/copy_desk.hpp"

namespace tp {
namespace {

constexpr Duration kFlushPatience = 2s;  // A helper that writes shows life ten times a second.

}  // namespace

Resends::Resends(Node& node, Stripes& stripes, Presence& presence, PartnerWatch& watch,
                 const BurstWatch& burst)
    : node_(node), stripes_(stripes), presence_(presence), watch_(watch), burst_(burst) {
  node_.serve(this, &Resends::on_resent, Access::kAnyKey);
  node_.rpc.on_link_lost([this](LinkId link) {
    if (senders_.erase(link) > 0) work_.ring();
  });
  scope_.spawn(run());
}

// If the senders' links were the limit, the helpers' have room, and a resend would only add to the stall.
bool Resends::awaits_a_record(const StripeRef& stripe) {
  if (node_.draining() || stripe->is_unsound) return false;
  bool awaits = false;
  for (size_t position = 0; position < stripe->members.size(); ++position) {
    const HeldStripe::Member& member = stripe->members[position];
    if (!member.is_missing()) continue;
    if (burst_.has_been_on(stripe->since))
      ask({stripe->sender, stripe->step, {member.version.key, member.holder}}, {stripe, nullptr, position});
    awaits |= node_.loop.now() < member.turn.ends;
  }
  return awaits;
}

// After the burst the stripe's records are on their way to the store, and a new parity would lack them.
bool Resends::awaits_a_parity(const HeldRef& held) {
  if (node_.draining()) return false;
  const Instant now = node_.loop.now();
  const auto is_lost = [this](const auto& parity) { return presence_.is_there(parity.first) == false; };
  const auto lost = std::find_if(held->parities.rbegin(), held->parities.rend(), is_lost);
  if (lost != held->parities.rend() && now >= held->turn.ends && burst_.has_been_on(now))
    ask({held->sender, held->step, {held->version.key, lost->first}}, {nullptr, held, lost->second});
  return now < held->turn.ends;
}

// Each loss gets one turn.
void Resends::ask(const Question& question, const Wait& wait) {
  const auto& [sender, step, loss] = question;
  if (std::exchange(wait.turn().lost, loss.holder) == loss.holder || !senders_.contains(sender) ||
      !unanswered_.try_emplace(question, wait).second)
    return;
  wait.turn().ends = node_.loop.now() + kSendersTurn;
  unasked_[{sender, step}].push_back(loss);
  work_.ring();
}

void Resends::end_turn(const Wait& wait) const {
  wait.turn().ends = Instant::min();
  on_turn_ended();
}

Task<> Resends::run() {
  for (Instant next = Instant::max();;) {
    co_await work_.until(next);
    for (auto& [to, losses] : std::exchange(unasked_, {}))
      node_.rpc.tell(to.first, Resend{to.second, std::move(losses), as_ms(kSendersTurn)});
    next = Instant::max();
    std::erase_if(unanswered_, [&](const auto& item) {
      const auto& [question, wait] = item;
      const bool has_gone = !senders_.contains(std::get<LinkId>(question));
      if (!has_gone && node_.loop.now() < wait.turn().ends) {
        next = std::min(next, wait.turn().ends);
        return false;
      }
      node_.count(has_gone ? "sender_left_in_its_turn" : "senders_turn_ran_out");
      end_turn(wait);
      return true;
    });
  }
}

void Resends::on_resent(const Resent& answer, const Caller& caller) {
  const auto asked = unanswered_.extract({caller.link(), answer.step, answer.loss});
  if (!asked) return;
  if (answer.successor == node_.self.incarnation || !node_.directory.is_active(answer.successor)) {
    node_.count("sender_could_not_resend");
    return end_turn(asked.mapped());
  }
  const auto [unchecked, is_new] = unchecked_.try_emplace({answer.successor, answer.step});
  unchecked->second.push_back(asked.mapped());
  if (is_new) scope_.spawn(check(unchecked->first));
}

// Answers that come meanwhile share the next question.
Task<> Resends::check(Successor successor) {
  std::vector<Wait>& waits = unchecked_.at(successor);
  while (!waits.empty()) {
    std::vector<Wait> records;
    std::vector<Wait> parities;
    for (Wait& wait : std::exchange(waits, {})) (wait.held ? parities : records).push_back(std::move(wait));
    if (!records.empty()) co_await check_records(successor, std::move(records));
    if (parities.empty()) continue;
    const std::vector<Wait> again = co_await check_parities(successor, std::move(parities));
    waits.insert(waits.end(), again.begin(), again.end());
    if (!again.empty()) co_await sleep(node_.loop, kQueueSlack);
  }
  unchecked_.erase(successor);
}

// A block may have been encoded anew since its stripe was made, so the question names the very bytes. A copy
// that repair has made may go as a spare.
Task<> Resends::check_records(Successor successor, std::vector<Wait> waits) {
  DoYouHave question{successor.first, node_.self.incarnation};
  for (const Wait& wait : waits)
    question.items.push_back({successor.second, wait.stripe->members[wait.position].version});
  const Result<DoYouHave::Reply> reply = co_await ask_for_copies(node_, std::move(question));
  const HelperEntry* helper = node_.directory.helper(successor.first);
  std::vector<StillHolding::Item> adopted;
  for (size_t i = 0; i < waits.size(); ++i) {
    const auto& [stripe, held, position] = waits[i];
    HeldStripe::Member& member = stripe->members[position];
    const bool has_it = reply && !reply->drains && reply->words[i].has_it && !reply->words[i].is_repair;
    end_turn(waits[i]);
    if (!member.is_missing()) continue;
    if (!has_it || helper == nullptr || !is_apart(*stripe, position, helper->identity)) {
      node_.count("successor_refused");
      continue;
    }
    node_.count("record_resent");
    stripes_.note_successor(*stripe, member, helper->identity);
    adopted.push_back({stripe->step, member.version, stripe->hash, stripe->row});
  }
  if (adopted.empty()) co_return;
  // Only now may the successor count on this parity.
  node_.rpc.tell(node_.peers.link(helper->identity.address),
                 StillHolding{helper->identity.id, node_.self.incarnation, std::move(adopted)});
}

// From every other part of the stripe.
bool Resends::is_apart(const HeldStripe& stripe, size_t position, const Identity& successor) {
  std::vector<const HelperEntry*> others;
  for (const Incarnation fellow : stripe.fellows) others.push_back(node_.directory.helper(fellow));
  for (size_t i = 0; i < stripe.members.size(); ++i) {
    const HeldStripe::Member& member = stripe.members[i];
    if (i == position) continue;
    if (member.disk == disk_of(successor.id)) return false;
    others.push_back(helper_with(node_.directory, member.holder, member.disk));
  }
  return successor.domain != node_.self.domain && std::ranges::none_of(others, [&](const HelperEntry* other) {
           return other != nullptr && other->identity.domain == successor.domain;
         });
}

// The successor vouches for a stripe only once it has heard from the holders of all its records.
Task<std::vector<Resends::Wait>> Resends::check_parities(Successor successor, std::vector<Wait> waits) {
  CountOnYou question{successor.first, successor.second};
  for (const Wait& wait : waits) question.records.push_back(wait.held->version);
  Result<CountOnYou::Reply> vouched = fail(Code::kUnavailable, "the helper has gone");
  const HelperEntry* helper = node_.directory.helper(successor.first);
  if (helper != nullptr && helper->identity.domain != node_.self.domain)
    vouched = co_await node_.rpc.ask(node_.peers.link(helper->identity.address), question, kSendersTurn);
  const bool is_answered = vouched && vouched->size() == waits.size();
  std::vector<Wait> again;
  for (size_t i = 0; i < waits.size(); ++i) {
    const Wait& wait = waits[i];
    if (is_answered && (*vouched)[i]) {
      node_.count("parity_resent");
      wait.held->add_parity(successor.first, static_cast<uint32_t>(wait.position));
      watch_.watch({successor.first});
    } else if (is_answered && node_.loop.now() < wait.turn().ends && !is_gone(wait.held)) {
      again.push_back(wait);
      continue;
    }
    end_turn(wait);
  }
  co_return again;
}

Task<> Resends::flush_successors(Flush request) {
  const auto awaits = std::bind_front(&Resends::awaits_a_record, this);
  while (std::ranges::any_of(stripes_.of(request.step), awaits)) co_await sleep(node_.loop, kQueueSlack);
  std::map<Incarnation, std::set<Slot>> by_successor;
  for (const StripeRef& stripe : stripes_.of(request.step)) {
    for (const HeldStripe::Member& member : stripe->members) {
      const Slot slot = member.version.key.slot;
      if (member.has_moved && !member.is_safe() && !member.is_due() &&
          std::ranges::binary_search(request.slots, slot))
        by_successor[member.holder].insert(slot);
    }
  }
  const Inbox<Answer<Flush::Reply>> answers(node_.loop);
  size_t asked = 0;
  for (const auto& [successor, slots] : by_successor) {
    const HelperEntry* helper = node_.directory.helper(successor);
    if (helper == nullptr) continue;
    node_.count("flush_passed_to_successor");
    const Flush passed{request.step, {slots.begin(), slots.end()}, helper->identity.id};
    node_.ask(helper->identity.address, passed, kFlushPatience, answers, asked++);
  }
  for (; asked > 0; --asked) co_await answers;
}

}  // namespace tp

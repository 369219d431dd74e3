#include "helper/hold/stripes.hpp"

#include <spdlog/spdlog.h>

namespace tp {
namespace {

StepName step_of(const Stripe& stripe) { return {stripe.run, stripe.members.front().header.step}; }

}  // namespace

void add_partners(Holders& partners, const Holders& others) {
  for (const Incarnation other : others) {
    std::erase(partners, other);
    if (partners.size() == 2 * kMaxHolders) partners.erase(partners.begin());
    partners.push_back(other);
  }
}

const HelperEntry* helper_with(const Directory& directory, Incarnation incarnation, uint64_t disk) {
  if (const HelperEntry* helper = directory.helper(incarnation)) return helper;
  for (const auto& [id, helper] : directory.helpers()) {
    if (disk_of(id) == disk) return &helper;
  }
  return nullptr;
}

StripeRef Stripes::find(const StepName& step, uint64_t hash, std::optional<uint32_t> row) const {
  for (const StripeRef& held : of(step)) {
    if (held->hash == hash && held->row == row.value_or(held->row)) return held;
  }
  return nullptr;
}

void Stripes::add(const Stripe& stripe, const Holders& partners, LinkId sender,
                  std::function<void(Result<>)> done) {
  // A sender's may have the same records on other holders.
  if (const StripeRef held =
          partners.empty() ? nullptr : find(step_of(stripe), hash_of_records(stripe), stripe.row)) {
    add_partners(held->partners, partners);
    return node_.loop.post([done = std::move(done)] { done({}); });
  }
  Buffers bytes = encode_stripe(stripe);
  const uint64_t size = total_size(bytes);
  journal_.append(
      std::move(bytes), [this, head = Stripe{stripe.run, stripe.members, {}, stripe.row}, size, partners,
                         sender, done = std::move(done)](const Result<Journal::EntryId>& entry) {
        done(entry.map([&](Journal::EntryId synced) { insert(head, size, synced, partners, sender); }));
      });
}

void Stripes::recover(Journal::EntryId entry, const Buffer& bytes) {
  const Result<Stripe> stripe = decode_stripe(bytes);
  node_.count(stripe ? "stripes_recovered" : "record_damaged");
  if (stripe) return insert(*stripe, bytes.size(), entry);
  spdlog::error("skipping a damaged stripe: {}", stripe.error().message);
  journal_.release(entry);
}

void Stripes::insert(const Stripe& head, uint64_t size, Journal::EntryId entry, const Holders& partners,
                     LinkId sender) {
  const StepName step = step_of(head);
  const StripeRef held = std::make_shared<HeldStripe>(HeldStripe{step, {}, size, node_.loop.now(), entry});
  held->hash = hash_of_records(head);
  held->row = head.row;
  held->sender = sender;
  for (const auto& [header, holder, disk] : head.members)
    held->members.push_back({version_of(header), header.body_size(), Incarnation{holder}, disk});
  if (const auto run = abandoned_.find(step.run); run != abandoned_.end()) {
    for (const HeldStripe::Member& member : held->members) run->second.erase({step.step, member.version.key});
  }
  add_partners(held->partners, partners);
  by_step_[step].push_back(held);
  held_bytes_ += size;
  room_.add(held->held_as(), size);
  on_change();
}

Task<Result<Stripe>> Stripes::load(StripeRef held) {
  if (!held->entry) co_return fail(Code::kUnavailable, "the stripe has been dropped");
  const Inbox<Result<Buffer>> read(node_.loop);
  journal_.read(*held->entry, read.sink());
  const Result<Buffer> bytes = co_await read;
  Result<Stripe> stripe = bytes.and_then(decode_stripe);
  for (size_t i = 0; stripe && i < std::min(held->members.size(), stripe->members.size()); ++i) {
    stripe->members[i].holder = static_cast<uint64_t>(held->members[i].holder);
    stripe->members[i].disk = held->members[i].disk;
  }
  co_return stripe;
}

void Stripes::note_safe(const StepName& step, std::span<const RecordVersion> records, const Holders& heirs,
                        bool is_repair) {
  const std::set<RecordVersion> safe(records.begin(), records.end());
  for (const StripeRef& held : of(step)) {
    for (HeldStripe::Member& member : held->members) {
      if (!safe.contains(member.version)) continue;
      if (!heirs.empty()) on_left(step, heirs);
      member.state = HeldStripe::Member::State::kSafe;
      member.may_return |= is_repair;
      add_partners(member.heirs, heirs);
    }
    if (is_spent(*held)) drop(held);
  }
  on_change();
}

// With two failures, one parity's absence makes all records safe without the other.
bool Stripes::is_spent(const HeldStripe& held) const {
  const bool may_serve_again = node_.directory.failures() > 1 && !node_.draining() &&
                               std::ranges::any_of(held.members, &HeldStripe::Member::may_return);
  return !held.owes_tidying && !may_serve_again &&
         std::ranges::all_of(held.members, &HeldStripe::Member::is_safe);
}

void Stripes::drop_spent() {
  std::vector<StripeRef> spent;
  for (const auto& [step, stripes] : by_step_)
    std::ranges::copy_if(stripes, std::back_inserter(spent),
                         [this](const StripeRef& one) { return is_spent(*one); });
  for (const StripeRef& held : spent) drop(held);
}

void Stripes::note_fellows(const StepName& step, std::span<const RecordKey> records,
                           const Holders& fellows) const {
  const auto key_of = [](const HeldStripe::Member& member) { return member.version.key; };
  for (const StripeRef& held : of(step)) {
    if (!std::ranges::equal(held->members, records, {}, key_of)) continue;
    add_partners(held->fellows, fellows);
    held->is_outdated = false;
  }
}

void Stripes::note(HeldStripe& held, HeldStripe::Member& member, HeldStripe::Member::State state) const {
  if (member.is_safe() || std::exchange(member.state, state) == state) return;
  member.may_return = member.is_missing();
  held.rebuilding.start_afresh();
  held.storing.start_afresh();
  on_doubt();
  on_change();
}

void Stripes::note_successor(HeldStripe& held, HeldStripe::Member& member, const Identity& successor) const {
  member.holder = successor.incarnation;
  member.disk = disk_of(successor.id);
  member.has_moved = true;
  member.copies = 0;
  note(held, member, HeldStripe::Member::State::kWithHolder);
  if (!held.lacks_a_record()) held.stuck_since.reset();
}

void Stripes::note_check(const StripeRef& held, const Result<>& outcome) const {
  const bool was_unsound = std::exchange(held->is_unsound, !outcome);
  if (outcome || was_unsound || !held->entry) return;
  spdlog::error("a stripe of {} is to be repaired: {}", to_string(held->step.run), outcome.error().message);
  node_.count("record_found_unsound");
  on_doubt();
}

void Stripes::drop(const StripeRef& held) {
  if (!held->entry) return;
  if (!std::ranges::all_of(held->members, &HeldStripe::Member::is_safe)) on_left(held->step, {});
  journal_.release(*std::exchange(held->entry, std::nullopt));
  held_bytes_ -= held->size;
  room_.remove(held->held_as(), held->size);
  for (HeldStripe::Member& member : held->members) member.state = HeldStripe::Member::State::kSafe;
  const auto stripes = by_step_.find(held->step);
  std::erase(stripes->second, held);
  if (stripes->second.empty()) by_step_.erase(stripes);
  on_change();
}

void Stripes::drop_as_published(const StripeRef& held) {
  for (HeldStripe::Member& member : held->members) member.state = HeldStripe::Member::State::kSafe;
  drop(held);
}

void Stripes::abandon(const StripeRef& held) {
  std::erase_if(abandoned_, [&](const auto& run) {
    return run.first != held->step.run && !node_.directory.run(run.first);
  });
  for (const HeldStripe::Member& member : held->members) {
    if (!member.is_safe()) abandoned_[held->step.run].emplace(held->step.step, member.version.key);
  }
  drop(held);
}

bool Stripes::was_abandoned(const StepName& step, const RecordKey& key) const {
  const auto run = abandoned_.find(step.run);
  return run != abandoned_.end() && run->second.contains({step.step, key});
}

std::vector<uint64_t> Stripes::disks_relieved_of(const StepName& step, const RecordVersion& record) const {
  std::vector<uint64_t> disks;
  const auto stripes = by_step_.find(step);
  if (stripes == by_step_.end()) return disks;
  for (const StripeRef& stripe : stripes->second) {
    for (const HeldStripe::Member& member : stripe->members) {
      if (member.version == record && member.is_safe()) disks.push_back(member.disk);
    }
  }
  return disks;
}

bool Stripes::has_had_any() const { return !by_step_.empty() || !abandoned_.empty(); }

std::vector<StripeRef> Stripes::of(const StepName& step) const {
  const auto stripes = by_step_.find(step);
  return stripes == by_step_.end() ? std::vector<StripeRef>() : stripes->second;
}

}  // namespace tp

#include "helper/hold/sources.hpp"

#include <spdlog/spdlog.h>

#include "common/protocol/tuning.hpp"
#include "helper/hold/pack_rules.hpp"

namespace tp {
namespace {

bool is_in_doubt(const HeldStripe::Member& member) {
  return !member.is_safe() && (member.awaited || member.is_missing());
}

// No more than a stripe can have parities.
std::vector<size_t> first_and_missing(const HeldStripe& stripe, std::span<const size_t> positions) {
  std::vector<size_t> chosen{positions.front()};
  for (const size_t position : positions.subspan(1)) {
    if (chosen.size() < kMaxStripeRows && stripe.members[position].is_missing()) chosen.push_back(position);
  }
  return chosen;
}

}  // namespace

// A record whose holder is in doubt is rebuilt before its holder is tried, since that may take a whole wait.
Task<std::vector<Obtained>> Sources::obtain(StripeRef stripe, std::vector<size_t> wanted) {
  const bool parities_suffice = std::cmp_less_equal(std::ranges::count_if(stripe->members, is_in_doubt),
                                                    1 + fellows_of(*stripe).size());
  std::vector<Obtained> obtained;
  std::map<size_t, Record> rebuilt;
  for (size_t next = 0; next < wanted.size(); ++next) {
    const size_t position = wanted[next];
    const HeldStripe::Member member = stripe->members[position];
    const bool rebuilds_first = parities_suffice && is_in_doubt(member);
    for (const bool rebuilds : {rebuilds_first, !rebuilds_first}) {
      Result<Obtained> one;
      if (rebuilds) {
        if (!rebuilt.contains(position))
          rebuilt = co_await rebuild(stripe, first_and_missing(*stripe, std::span(wanted).subspan(next)));
        if (!rebuilt.contains(position)) continue;
        one = Obtained{rebuilt.at(position), std::nullopt};
      } else {
        one = co_await fetch(stripe->step, member);
      }
      if (!one) continue;
      node_.count(rebuilds ? "record_rebuilt" : "record_fetched_for_stripe");
      obtained.push_back(std::move(*one));
      break;
    }
  }
  co_return obtained;
}

std::vector<Identity> Sources::holders_of(const HeldStripe::Member& member) {
  std::vector<const HelperEntry*> entries;
  entries.reserve(member.heirs.size() + 1);
  for (const Incarnation heir : member.heirs) entries.push_back(node_.directory.helper(heir));
  entries.push_back(helper_with(node_.directory, member.holder, member.disk));
  std::vector<Identity> holders;
  for (const HelperEntry* helper : entries) {
    if (helper == nullptr || helper->state == HelperState::kLost) continue;
    if (packed_ || (!member.is_missing() && presence_.is_there(helper->identity.incarnation) != false))
      holders.push_back(helper->identity);
  }
  return holders;
}

std::vector<Identity> Sources::fellows_of(const HeldStripe& stripe) {
  std::vector<Identity> fellows;
  for (const Incarnation fellow : stripe.fellows) {
    if (presence_.is_there(fellow) != false && !silent_.contains(fellow))
      fellows.push_back(node_.directory.helper(fellow)->identity);
  }
  return fellows;
}

// For repair. A record that is safe, and neither here nor with heirs, is in the store.
bool Sources::is_out_of_reach(const StepName& step, const HeldStripe::Member& member) {
  if (packed_ || holdings_.find(step, member.version)) return false;
  return (member.is_safe() && member.heirs.empty()) || holders_of(member).empty();
}

Task<Result<Obtained>> Sources::fetch(StepName step, HeldStripe::Member member) {
  const std::vector<Identity> holders = holders_of(member);
  Result<Obtained> obtained = fail(Code::kUnavailable, "the record's holder is away");
  for (const Identity& holder : holders) {
    if (!obtained && !silent_.contains(holder.incarnation))
      obtained = co_await fetch_from(holder, step, member);
  }
  co_return obtained;
}

Task<Result<Buffer>> Sources::ask(Identity holder, FetchRecord request, uint64_t size) {
  const LinkId link = node_.peers.link(holder.address, Traffic::kRebuild);
  const Inbox<Result<Buffer>> answers(node_.loop);
  node_.rpc.call_raw(link, FetchRecord::kType, serialize(request), {kLongestRest}, answers.sink());
  // The link may be busy with others' answers, which a reset would lose too.
  std::optional<Result<Buffer>> heard = co_await answers.within(patience_for(size));
  while (!heard && node_.rpc.is_open(link) && node_.rpc.silence(link) < patience_for(size))
    heard = co_await answers.within(kLookInterval);
  const Result<Buffer> answer = heard.value_or(fail(Code::kTimeout, "the record's holder is silent"));
  if (!answer && answer.error().code == Code::kTimeout) {
    silent_.insert(holder.incarnation);
    node_.peers.reset(link);
  }
  co_return answer;
}

Task<Result<Obtained>> Sources::fetch_from(Identity holder, StepName step, HeldStripe::Member member) {
  const FetchRecord request{holder.id, step, member.version};
  const Result<Buffer> answer = co_await ask(holder, request, member.size);
  if (!answer) co_return fail(answer.error());
  Result<Record> record = decode_record(*answer);
  if (!record) co_return fail(record.error());
  if (version_of(record->header) != member.version) co_return fail(Code::kCorrupt, "another record came");
  co_return Obtained{std::move(*record), holder.incarnation};
}

Task<Result<Buffers>> Sources::body_of(StepName step, HeldStripe::Member member) {
  if (const HeldRef held = holdings_.find(step, member.version)) {
    std::vector<HeldRef> records{held};
    const Loaded loaded = co_await holdings_.load(std::move(records));
    if (!loaded.records.empty()) co_return loaded.records.front().body;
  }
  if (packed_ && packed_->contains(member.version)) {
    const Result<Buffer> body = co_await node_.in_store(Lane::kBulk, read_body, packed_->at(member.version));
    if (body) node_.count("sibling_read_from_store");
    if (body) co_return Buffers{*body};
  }
  const Result<Obtained> fetched = co_await fetch(step, member);
  if (!fetched) co_return fail(fetched.error());
  node_.count("sibling_fetched");
  co_return fetched->record.body;
}

Task<Result<Stripe>> Sources::other_parity(StripeRef held) {
  const auto is_away = [&](const HeldStripe::Member& member) { return is_out_of_reach(held->step, member); };
  if (std::ranges::any_of(held->members, is_away))
    co_return fail(Code::kUnavailable, "a record is out of reach");
  Result<Stripe> stripe = co_await stripes_.load(held);
  if (!stripe) co_return stripe;
  Parities sums(stripe->parity.size(), kMaxStripeRows);
  for (size_t position = 0; position < held->members.size(); ++position) {
    const Result<Buffers> body = co_await body_of(held->step, held->members[position]);
    if (!body) co_return fail(body.error());
    sums.add(position, *body);
  }
  if (checksum(sums.row(stripe->row).span()) != checksum(stripe->parity.span()))
    co_return fail(Code::kCorrupt, "the stripe does not match its records");
  stripe->row = 1 - stripe->row;
  stripe->parity = sums.row(stripe->row);
  co_return stripe;
}

// Each fellow's parity stands in for one more record: one that cannot be had, or else one that is in doubt.
Task<std::map<size_t, Record>> Sources::rebuild(StripeRef held, std::vector<size_t> lost) {
  std::map<size_t, Record> records;
  const std::vector<Identity> fellows = fellows_of(*held);
  std::vector<size_t> sound;
  std::vector<size_t> doubtful;
  for (size_t i = 0; i < held->members.size(); ++i) {
    if (i != lost.front() && !is_out_of_reach(held->step, held->members[i]))
      (is_in_doubt(held->members[i]) ? doubtful : sound).push_back(i);
  }
  auto spare = std::ssize(sound) + std::ssize(doubtful) + std::ssize(fellows) + 1 - std::ssize(held->members);
  if (spare < 0) co_return records;
  Result<Stripe> stripe = co_await stripes_.load(held);
  if (!stripe) co_return records;
  std::vector<Rebuilding> rebuildings;
  rebuildings.reserve(lost.size());
  for (const size_t position : lost) rebuildings.emplace_back(*stripe, position, 1 + fellows.size());
  stripe->parity = {};
  const auto add_bodies = [&](const std::vector<size_t>& positions) -> Task<> {
    for (const size_t position : positions) {
      if (spare < 0 || rebuildings.front().has_enough()) break;
      const Result<Buffers> body = co_await body_of(held->step, held->members[position]);
      if (!body) {
        --spare;
        continue;
      }
      for (Rebuilding& rebuilding : rebuildings) rebuilding.add(position, *body);
    }
  };
  co_await add_bodies(sound);
  for (const Identity& fellow : fellows) {
    if (spare < 0 || rebuildings.front().has_enough()) break;
    const FetchRecord request{fellow.id, held->step, {}, held->hash};
    const Result<Buffer> answer = co_await ask(fellow, request, held->size);
    const Result<Stripe> other = answer.and_then(decode_stripe);
    if (!other) {
      --spare;
      continue;
    }
    for (Rebuilding& rebuilding : rebuildings) rebuilding.add_parity(*other);
    node_.count("parity_fetched");
  }
  co_await add_bodies(doubtful);
  for (size_t i = 0; i < lost.size() && rebuildings[i].has_enough(); ++i) {
    Result<Record> record = rebuildings[i].finish();
    if (record) records.emplace(lost[i], std::move(*record));
    if (!record) spdlog::error("a stripe of {} does not match its records", to_string(held->step.run));
  }
  co_return records;
}

}  // namespace tp

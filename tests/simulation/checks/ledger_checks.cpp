#include "checks/ledger_checks.hpp"

#include "common/format/envelope.hpp"
#include "helper/ledger/chain.hpp"
#include "helper/ledger/chain_store.hpp"

namespace tp::sim {

LedgerChecks::LedgerChecks(History& history, const DataChecks& data)
    : history_(history), scheduler_(history.scheduler), data_(data) {
  history.world.fabric.on_reply.emplace_back(std::bind_front(&LedgerChecks::on_reply, this));
  epochs_.on_decided = std::bind_front(&LedgerChecks::on_epoch, this);
}

Label LedgerChecks::on_write(const Site& site, const Buffer& entry) {
  written_.push_back(
      {unwrap<LedgerPart>(FileKind::kLedgerCopy, entry.span()).value(), epochs_.life_of(site)});
  const LedgerPart& part = written_.back().part;
  epochs_.on_write(site, part);
  for (const Vote& vote : part.votes) {
    if (vote.ballot == kDecided) continue;
    const BlockName block{part.run, vote.step, vote.slot};
    const Tally& tally =
        tallies_.try_emplace({part.epoch.id, block, vote.ballot}, Tally{vote.digest}).first->second;
    scheduler_.require(tally.digest == vote.digest, "ballot_has_one_digest", "{}", to_text(block));
    scheduler_.require(history_.was_staged(history_.version(block, vote.digest)), "vote_is_for_staged_bytes",
                       "{} was never on enough disks", to_text(block));
    member_keeps_its_word(site, part, vote);
  }
  return written_.size() - 1;
}

void LedgerChecks::member_keeps_its_word(const Site& site, const LedgerPart& part, const Vote& vote) {
  const BlockName block{part.run, vote.step, vote.slot};
  Conduct& conduct = conduct_[{site.name, part.epoch.id}];
  const bool outbid = vote.ballot < conduct.promised[{vote.step, vote.slot}];
  scheduler_.require(!conduct.sealed && (!outbid || history_.decision(block) == vote.digest),
                     "member_keeps_its_word", "{} votes on {} after a {}", site.name, to_text(block),
                     conduct.sealed ? "seal" : "higher promise");
  scheduler_.require(part.life.stage == CopyStage::kVoting &&
                         epochs_.is_intact({site.name, part.epoch.id}, epochs_.life_of(site)),
                     "only_the_installed_vote", "{} votes on {}", site.name, to_text(block));
  Ballot& voted = conduct.voted[{vote.step, vote.slot}];
  voted = std::max(voted, vote.ballot);
}

void LedgerChecks::on_synced(const Site& site, Label label) {
  const auto& [part, life] = written_.at(label);
  Conduct& conduct = conduct_[{site.name, part.epoch.id}];
  conduct.synced.push_back(label);
  if (part.life.stage == CopyStage::kOffered) conduct.installs.push_back(label);
  epochs_.on_synced(site, part, life);
  for (const Vote& vote : part.votes) {
    const BlockName block{part.run, vote.step, vote.slot};
    const bool is_current = history_.runs.at(part.run).entry.ledger.id == part.epoch.id;
    const bool is_news = !history_.decision(block) && !history_.is_published(block);
    if (vote.ballot == kDecided) {
      scheduler_.require(!is_current || !is_news, "members_start_alike", "{} is told late that {} is decided",
                         site.name, to_text(block));
      continue;
    }
    Tally& tally = tallies_.at({part.epoch.id, block, vote.ballot});
    tally.synced.insert(site.name);
    if (tally.synced.size() < part.epoch.quorum()) continue;
    scheduler_.require(is_current || !is_news, "handover_keeps_decisions",
                       "{} is decided in an epoch that has been replaced", to_text(block));
    decide(block, vote.digest);
  }
}

void LedgerChecks::on_released(const Site& site, Label label) {
  const LedgerPart& part = written_.at(label).part;
  const auto says_as_much = [&](Label other) {
    return written_.at(other).part.epoch.id == part.epoch.id && written_.at(other).part.life.head;
  };
  const Disk& disk = history_.cluster->find(site.name)->votes;
  if (part.life.head && !disk.has_destroyed(label) && std::ranges::none_of(disk.held(), says_as_much)) {
    epochs_.link_is_kept(site, part, false);
    conduct_[{site.name, part.epoch.id}].dropped_in = epochs_.life_of(site);
  }
}

void LedgerChecks::on_drained(const Host& host) {
  for (const auto& [id, entry] : host.votes.image()) {
    if (!entry.corrupt && entry.state != Disk::Entry::State::kUnsynced)
      conduct_[{host.site.name, written_.at(entry.label).part.epoch.id}].knew_at_drain = true;
  }
  for (const auto& [id, run] : history_.runs) members_have_not_left(id);
  for (const Label label : host.votes.held()) {
    if (written_.at(label).part.life.head) epochs_.link_is_kept(host.site, written_.at(label).part, true);
  }
}

void LedgerChecks::decide(const BlockName& block, const Digest& digest) {
  const auto [place, is_new] = history_.decided.emplace(block, digest);
  scheduler_.require(place->second == digest, "block_has_one_digest", "{} is decided twice", to_text(block));
  if (!is_new) return;
  scheduler_.trace("{} is decided", to_text(block));
  const Version& version = history_.version(block, digest);
  scheduler_.require(version.sends_in_progress > 0 || version.in_doubt || version.saved,
                     "refused_block_is_not_saved", "{} is decided after its refusal", to_text(block));
  if (history_.runs.at(block.run).declaration.writers == 0) return;
  scheduler_.require(block.step == 0 || history_.decision({block.run, block.step - 1, block.slot}),
                     "seat_has_no_gap", "{} is decided before the step before it", to_text(block));
  for (const Label part : version.earlier) {
    scheduler_.require(history_.was_staged(history_.versions[part]), "ending_follows_its_parts",
                       "{} was never on enough disks", to_text(history_.versions[part].block));
  }
}

void LedgerChecks::on_reply(const Site& from, const Frame& request, const Frame& reply) {
  if (request.type == Prepare::kType) {
    const VoteReply answer = deserialize<VoteReply>(reply.head.span()).value();
    if (answer.verdict != Verdict::kYes) return;
    const Prepare prepare = deserialize<Prepare>(request.head.span()).value();
    for (const Slot slot : prepare.slots) {
      if (std::ranges::count(answer.outbid, slot) > 0) continue;
      Ballot& promised = conduct_[{from.name, prepare.to.config}].promised[{prepare.step, slot}];
      promised = std::max(promised, prepare.ballot);
    }
  } else if (request.type == Install::kType) {
    const LedgerPart part = deserialize<Install>(request.head.span()).value().ledger;
    scheduler_.require(conduct_[{from.name, part.epoch.id}].dropped_in != epochs_.life_of(from),
                       "member_keeps_its_word", "{} takes an epoch of {} again that it has forgotten",
                       from.name, to_string(part.run));
  } else if (request.type == ReadLedger::kType) {
    const ReadLedger read = deserialize<ReadLedger>(request.head.span()).value();
    const LedgerState state = deserialize<LedgerState>(reply.head.span()).value();
    only_destroyed_blocks_are_lost(read.to.run, state.published, state.problem);
    for (const Vote& vote : read.to_copy ? state.votes : std::vector<Vote>())
      conduct_[{from.name, read.to.config}].copied[{vote.step, vote.slot}] = vote.ballot;
  } else if (request.type == Seal::kType) {
    const Seal seal = deserialize<Seal>(request.head.span()).value();
    const LedgerState state = deserialize<LedgerState>(reply.head.span()).value();
    Conduct& conduct = conduct_[{from.name, seal.epoch.id}];
    conduct.sealed = true;
    if (state.standing == Standing::kIntact) seal_shows_every_vote(from, conduct, seal.page, state);
  }
}

void LedgerChecks::seal_shows_every_vote(const Site& site, const Conduct& conduct, const VotePage& page,
                                         const LedgerState& state) {
  std::map<Register, Ballot> shown;
  if (page.only_changes) shown = conduct.copied;
  for (const Vote& vote : state.votes) shown[{vote.step, vote.slot}] = vote.ballot;
  for (const auto& [place, ballot] : conduct.voted) {
    if (place < Register{page.step, page.slot}) continue;
    if (state.votes.size() == page.most && place > Register{state.votes.back().step, state.votes.back().slot})
      break;
    scheduler_.require(place.first < state.published || shown[place] >= ballot, "seal_shows_every_vote",
                       "{} calls itself intact, and leaves out step {} slot {}", site.name, place.first,
                       place.second);
  }
}

void LedgerChecks::only_destroyed_blocks_are_lost(const RunId& run, StepIndex step,
                                                  const StepProblem& problem) {
  if (!problem.message.starts_with("lost")) return;
  for (const Slot slot : problem.at_fault) {
    const BlockName block{run, step, slot};
    const std::optional<Digest> digest = history_.decision(block);
    scheduler_.require(!digest || history_.is_doomed(history_.version(block, *digest)),
                       "only_destroyed_blocks_are_lost", "{} is reported lost", to_text(block));
  }
}

void LedgerChecks::on_epoch(const RunId& run, const Epoch& next) {
  members_have_not_left(run);
  const std::vector<LedgerPart> starts = starts_of(run, next);
  for (const LedgerPart& start : starts) {
    for (const Vote& vote : start.votes) decide({run, vote.step, vote.slot}, vote.digest);
  }
  for (const LedgerPart& start : starts) handover_keeps_decisions(start);
  if (next.parked()) parked_run_is_free(run);
}

// What each new member, or else the store, durably holds of the ledger.
std::vector<LedgerPart> LedgerChecks::starts_of(const RunId& run, const Epoch& epoch) {
  Files& files = history_.world.files;
  if (epoch.parked()) {
    if (!scheduler_.require(
            epoch.snapshot == 0 || files.is_durable(ChainStore(files, run).snapshot_key(epoch.snapshot)),
            "handover_keeps_decisions", "the snapshot of {} is not durable", to_string(run)))
      return {};
    const MergedLedger parked = read_snapshot(files, run, epoch.snapshot).value();
    only_destroyed_blocks_are_lost(run, parked.published, parked.problem);
    return {{.run = run, .published = parked.published, .votes = parked.votes}};
  }
  std::vector<LedgerPart> starts;
  for (const Identity& member : epoch.members) {
    const std::vector<Label>& installs = conduct_[{member.id, epoch.id}].installs;
    scheduler_.require(!installs.empty(), "members_start_alike", "{} has no copy of {}", member.id,
                       to_string(run));
    LedgerPart& start = starts.emplace_back(LedgerPart{.run = run});
    for (const Label label : installs) {
      start.published = std::max(start.published, written_.at(label).part.published);
      std::ranges::copy(written_.at(label).part.votes, std::back_inserter(start.votes));
    }
  }
  return starts;
}

// Nobody has any duty to a parked run, so nothing may be left to do.
void LedgerChecks::parked_run_is_free(const RunId& run) {
  const RunFacts& facts = history_.runs.at(run);
  size_t publishable = 0;
  for (const auto& [block, digest] : history_.decided) {
    if (block.run.by_name() != run.by_name() || history_.is_published(block)) continue;
    const Version& version = history_.version(block, digest);
    scheduler_.require(data_.all_that_is_left_is_in_store(version), "parked_run_is_free",
                       "{} is not in the store", to_text(block));
    if (block.step == facts.durable_steps && !history_.is_doomed(version)) ++publishable;
  }
  scheduler_.require(publishable == 0 || facts.badly_tiled == facts.durable_steps ||
                         publishable < facts.declaration.blocks_in(facts.durable_steps),
                     "parked_run_is_free", "step {} of {} is complete", facts.durable_steps, to_string(run));
}

void LedgerChecks::handover_keeps_decisions(const LedgerPart& start) {
  scheduler_.require(start.published <= history_.runs.at(start.run).durable_steps, "handover_keeps_decisions",
                     "{} drops step {}, which has no durable manifest", to_string(start.run),
                     start.published - 1);
  std::set<Register> kept;
  for (const Vote& vote : start.votes) kept.emplace(vote.step, vote.slot);
  for (const auto& [block, digest] : history_.decided) {
    if (block.run.by_name() != start.run.by_name() || block.step < start.published ||
        kept.contains({block.step, block.slot}))
      continue;
    scheduler_.require(false, "handover_keeps_decisions", "the new ledger lacks {}", to_text(block));
  }
}

// A helper whose disk has lost every entry of its copy cannot know that it is a member.
void LedgerChecks::members_have_not_left(const RunId& run) {
  const Epoch& epoch = history_.runs.at(run).entry.ledger;
  for (const Identity& member : epoch.members) {
    const Host& host = *history_.cluster->find(member.id);
    const auto is_destroyed = [&](Label label) { return host.votes.has_destroyed(label); };
    const Conduct& conduct = conduct_[{member.id, epoch.id}];
    const bool could_not_know = !conduct.knew_at_drain && std::ranges::any_of(conduct.synced, is_destroyed);
    scheduler_.require(host.state != Host::State::kDrained || could_not_know, "members_have_not_left",
                       "{} has drained, and is a member of {}", member.id, to_string(run));
  }
}

std::optional<std::string> LedgerChecks::garbage_on(const Host& host) const {
  for (const Label label : host.votes.held()) {
    const LedgerPart& part = written_.at(label).part;
    if (!history_.runs.contains(part.run)) return fmt::format("{} keeps a probe", host.site.name);
    const RunFacts& run = history_.runs.at(part.run);
    const bool is_current = run.entry.ledger.id == part.epoch.id;
    const auto is_open = [&](const Vote& vote) { return vote.step >= run.durable_steps; };
    if (is_current && (part.votes.empty() || std::ranges::any_of(part.votes, is_open))) continue;
    return fmt::format("{} keeps {} of {}", host.site.name,
                       is_current ? "published votes" : fmt::format("epoch {}", part.epoch.number),
                       to_string(part.run));
  }
  return std::nullopt;
}

}  // namespace tp::sim

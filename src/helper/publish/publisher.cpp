#include "helper/publish/publisher.hpp"

#include <spdlog/spdlog.h>

#include "helper/publish/empty_steps.hpp"

namespace tp {
namespace {

constexpr Duration kStagger = 250ms;  // How much longer each member waits than the one before it.
constexpr Duration kLongestBackOff = 5s;
constexpr Duration kSecondLook = 2s;
constexpr size_t kMostStepsAtOnce = 24;  // A step takes about so many requests to S3 in a row.

std::vector<BlockDigest> digests_of(std::span<const Vote> votes) {
  std::vector<BlockDigest> blocks;
  if (votes.size() > DigestMemory::kWidestStep) return blocks;
  for (const Vote& vote : votes) blocks.push_back({vote.slot, vote.digest});
  return blocks;
}

}  // namespace

Publisher::Publisher(Node& node, PublisherParts parts, RunRef run, std::shared_ptr<Member> member,
                     std::function<void()> on_rest)
    : node_(node),
      parts_(parts),
      run_(std::move(run)),
      member_(std::move(member)),
      on_rest_(std::move(on_rest)),
      position_(std::ranges::find(run_->ledger.members, node.self.id, &Identity::id) -
                run_->ledger.members.begin()),
      lead_(run_->ledger.members.size()),
      leading_(position_ == 0),
      oldest_(member_->acceptor().published()),
      clock_(member_->run(), oldest_),
      learner_(
          node, parts.proposer, run_, *member_, position_,
          {[this] { return leading_; }, [this](StepIndex published) { announce({.published = published}); }}),
      early_flush_(node, parts.assembler.flusher(), run_, *member_),
      news_(node.loop.now()),
      not_before_(news_),
      changed_(node.loop) {
  const Acceptor& acceptor = member_->acceptor();
  for (const StepIndex step : acceptor.steps_with_votes()) {
    const bool is_old = std::ranges::all_of(acceptor.votes_of(step),
                                            [](const Vote& vote) { return vote.ballot == kDecided; });
    if (is_old) clock_.take_over(step, acceptor.votes_in(step), is_full(step), news_);
    if (!is_old) clock_.note(step, acceptor.votes_in(step), is_full(step), news_);
  }
  parts_.clocks.add(clock_);
  member_->listen(
      {std::bind_front(&Publisher::on_change, this), std::bind_front(&Publisher::on_handoff, this)});
  scope_.spawn(this->run());
  if (leading_ && !is_full(oldest_))
    early_flush_.watch_filling(oldest_);  // A ledger that has moved may get no more votes.
}

Publisher::~Publisher() {
  if (pipeline_) pipeline_->cut(pipeline_->next_at(PublishPipeline::Gate::kVisible) + 1);
  parts_.clocks.remove(clock_);
  member_->listen({});
  member_->handle(member_event::Assembling{false});
}

bool Publisher::is_full(StepIndex step) const { return has_all_votes(*member_, *run_, step); }

void Publisher::on_change(StepIndex step) {
  const StepIndex published = member_->acceptor().published();
  clock_.advance(published);
  bool is_news = clock_.note(step, member_->acceptor().votes_in(step), is_full(step), node_.loop.now());
  if (std::exchange(oldest_, published) != published) {
    is_news = true;
    stuck_ = false;
    note_assembling();
    learner_.stop_deferring();
    on_rest_();
    leading_ = lead_.rank_of(position_) == 0;
    early_flush_.forget_before(published);
  }
  if (leading_ && step >= published && !is_full(step)) early_flush_.watch_filling(step);
  if (step == published) {
    // A vote that is cast again may bring a lost block back, but must not put a backup's turn off.
    if (is_news) news_ = node_.loop.now();
    not_before_ = node_.loop.now();
    back_off_ = 0ms;
    lost_since_.reset();
  } else if (leading_ && step > published && is_full(step)) {
    early_flush_.flush_ahead(step);
  }
  changed_.ring();
}

Duration Publisher::quiet_for(StepIndex step) const {
  return clock_.since_last_block(step, node_.loop.now());
}

Instant Publisher::next_poll() const {
  if (stuck_ || !member_->acceptor().has_votes()) return Instant::max();
  const int64_t places =
      (leading_ ? 0 : static_cast<int64_t>(lead_.rank_of(position_))) + (is_full(oldest_) ? 0 : 1);
  return std::max(news_ + places * kStagger, not_before_);
}

Task<> Publisher::run() {
  for (;;) {
    if (const Instant due = next_poll(); node_.loop.now() < due) {
      co_await changed_.until(due);
      continue;
    }
    const Instant last_vote = not_before_;
    const StepIndex step = oldest_;
    co_await publish_from(step);
    if (not_before_ != last_vote || oldest_ != step) continue;
    back_off_ = std::clamp(back_off_ * 2, kStagger, learner_.defers() ? 2 * kStagger : kLongestBackOff);
    not_before_ = node_.loop.now() + back_off_;
  }
}

Task<> Publisher::publish_from(StepIndex first) {
  pipeline_ = std::make_shared<PublishPipeline>(node_.loop, first, pipeline_.get());
  const auto begin = [this](StepIndex step, std::shared_ptr<void> room) {
    under_way_.push_back({step, StageTimes(node_.loop, node_.loop.now() - quiet_for(step)), std::move(room)});
    scope_.spawn(try_step(under_way_.back()));
  };
  begin(first, nullptr);
  for (StepIndex next = first + 1; !under_way_.empty();) {
    if (under_way_.front().is_over) {
      Attempt attempt = std::move(under_way_.front());
      under_way_.pop_front();
      note_assembling();
      if (attempt.outcome && attempt.outcome->visible()) {
        note_visible(attempt);
      } else if (attempt.step == oldest_) {
        note_problem(std::move(attempt.outcome));
      }
    } else if (auto room = may_prepare(next) ? parts_.assembler.room_ahead(run_->declaration,
                                                                           member_->acceptor().votes_in(next))
                                             : nullptr) {
      node_.count("steps_prepared_ahead");
      begin(next++, std::move(room));
    } else {
      co_await changed_;
    }
  }
}

// The votes that this member lacks of a quiet step are most likely with the others. A step with no field due
// is full from the start, but belongs to the run only once a later one has a block.
bool Publisher::may_prepare(StepIndex step) const {
  return leading_ && member_->notes().assembling && member_->notes().problem.message.empty() &&
         pipeline_->has(step) && under_way_.size() < kMostStepsAtOnce && step < member_->acceptor().end() &&
         (is_full(step) ||
          (quiet_for(step) >= kStagger && pipeline_->next_at(PublishPipeline::Gate::kComplete) == step));
}

// The others must not defer to one that hangs in an older step, or has failed at this one before.
void Publisher::note_assembling() {
  const bool is_at_it =
      member_->notes().problem.message.empty() && !under_way_.empty() && under_way_.front().step == oldest_ &&
      pipeline_->next_at(pipeline_->has(oldest_) ? PublishPipeline::Gate::kComplete
                                                 : PublishPipeline::Gate::kVisible) > oldest_;
  member_->handle(member_event::Assembling{is_at_it});
}

Task<> Publisher::try_step(Attempt& attempt) {
  const StepIndex step = attempt.step;
  attempt.times.mark(StageTimes::kQueue);
  std::optional<std::vector<Vote>> votes = co_await learner_.learn(step);
  attempt.times.mark(StageTimes::kVotes);
  if (votes && votes->empty()) {
    std::optional<StepProblem> problem =
        co_await charge_empty_step(node_, parts_.users, run_, step, member_->acceptor().end());
    if (problem) {
      attempt.outcome = Publication{Publication::Kind::kWaiting, std::move(*problem)};
      votes.reset();
    }
  }
  if (!votes || step < oldest_) pipeline_->cut(step);
  const bool goes_on = co_await pipeline_->reach(PublishPipeline::Gate::kComplete, step);
  if (goes_on) {
    attempt.times.mark(StageTimes::kQueue);
    pipeline_->pass(PublishPipeline::Gate::kComplete, step);
    clock_.found_complete(step);
    note_assembling();
    changed_.ring();
    attempt.blocks = digests_of(*votes);
    attempt.outcome =
        co_await parts_.assembler.publish(run_, step, std::move(*votes), pipeline_, attempt.times);
  }
  // Whoever has published it instead is likely to be at the next ones too.
  if (!attempt.outcome || attempt.outcome->kind != Publication::Kind::kByThisHelper) pipeline_->cut(step);
  attempt.is_over = true;
  changed_.ring();
}

void Publisher::note_visible(Attempt& attempt) {
  Published notice{.published = attempt.step + 1};
  if (attempt.outcome->kind != Publication::Kind::kByThisHelper) return announce(std::move(notice));
  if (pipeline_->has(attempt.step)) {  // Or else it has yielded already.
    if (lead_.rank_of(position_) != 0) node_.count("step_published_by_backup");
    const bool is_behind = member_->acceptor().open_steps() > 2;
    notice.handoff = lead_.after_step(position_, attempt.times.serial(), is_behind, node_.loop.now());
  }
  const bool goes_on = notice.handoff && !notice.handoff->yields;
  if (notice.handoff && !goes_on) {
    node_.count("slow_assembler_yielded");
    pipeline_->cut(notice.published);
  }
  notice.blocks = std::move(attempt.blocks);
  parts_.digests.note({member_->run(), attempt.step}, notice.blocks);
  announce(std::move(notice));
  parts_.traffic.published(member_->run(), attempt.step, attempt.times.total());
  attempt.times.count_in(node_);
  leading_ = goes_on;
}

void Publisher::note_problem(Result<Publication> publication) {
  if (publication && publication->kind == Publication::Kind::kDroppedOut) return;
  StepProblem problem =
      publication ? std::move(publication->problem) : StepProblem{publication.error().message, {}};
  if (problem.message != member_->notes().problem.message) {
    const bool is_put_off = publication && publication->kind == Publication::Kind::kPutOff;
    spdlog::warn("{} of {} {}: {}", run_->declaration.step_name(oldest_), to_string(member_->run()),
                 is_put_off ? "is put off" : "cannot be published", problem.message);
  }
  // A drainer may have been passing the records on, so one look does not prove them lost.
  const bool is_lost = publication && publication->kind == Publication::Kind::kLostBlocks;
  lost_since_ = is_lost ? lost_since_.value_or(node_.loop.now()) : std::optional<Instant>();
  const bool is_removed = !publication && publication.error().code == Code::kClosed;
  problem.is_damage = !publication && publication.error().code == Code::kConflict;
  problem.rests = problem.permanent || problem.is_damage || is_removed ||
                  (is_lost && node_.loop.now() >= *lost_since_ + kSecondLook);
  stuck_ = problem.permanent;
  member_->handle(member_event::Stalled{std::move(problem)});
  on_rest_();
}

void Publisher::on_handoff(const Handoff& news) {
  lead_.note(news, node_.loop.now());
  if (news.yields) parts_.assembler.flusher().pass_over(run_->ledger.members.at(news.from).id);
}

void Publisher::announce(Published notice) {
  for (const Identity& other : run_->ledger.members) {
    if (other.id == node_.self.id) continue;
    notice.to = {member_->run(), config(), other.id};
    node_.rpc.tell(node_.peers.link(other.address), notice);
  }
  member_->handle(member_event::Advanced{notice.published});
}

}  // namespace tp

// How a Writer opens runs, waits, and asks the pool about them.
#include "rank/writer/writer.hpp"

#include "rank/launch/program_log.hpp"
#include "rank/writer/notice.hpp"
#include "rank/writer/thread.hpp"
#include "rank/writer/waiting.hpp"

namespace tp {
namespace {

constexpr Duration kAskTime = 3s;
constexpr Duration kLookUpPeriod = 500ms;

void print(const std::vector<std::string>& notices) {
  for (const std::string& notice : notices) print_notice(notice.c_str());
}

}  // namespace

Writer::Run::Run(Declaration declared, Session::RunHandle opened, Launch launched)
    : declaration(std::move(declared)),
      handle(opened),
      launch(std::move(launched)),
      attendance(Attendance::of(digest_of(bytes_of(serialize(declaration))))),
      watch(declaration, launch, attendance, mix(process_token(), opened), now()) {}

std::string Writer::Run::describe_unsaved() const {
  return backlog.empty() ? "" : backlog.describe_unsaved() + watch.cause();
}

Result<> Writer::Run::take_failure() {
  Result<> wrong = watch.take_failure();
  Result<> lost = backlog.take_failure();
  if (!wrong || !lost) attendance->lock()->is_checked = true;
  if (lost) return wrong;
  if (!wrong && !lost.error().message.ends_with(wrong.error().message))
    lost.error().message += ". Also, " + wrong.error().message;
  return lost;
}

std::optional<Error> Writer::Run::dead_end() const {
  const std::optional<Error> why = watch.dead_end(now());
  return why && backlog.has_only_steps_from(watch.refused_from()) ? why : std::nullopt;
}

Writer::Writer(const std::filesystem::path& path, const PoolFile& pool, const WriterOptions& options)
    : path_(std::filesystem::absolute(path)),
      pool_file_(pool),
      options_(options),
      slabs_(options.buffer_bytes),
      connection_(path, pool, options.encode, options.sharing),
      background_(start_background_thread("tidepool-put", [this] { work_in_background(); })) {}

// While the store is down, a name may lead to a run that has been removed, and that an earlier job has left.
Result<Connection::OpenRun> Writer::open_in_pool(const Declaration& declaration, const Launch& launch,
                                                 Instant deadline) {
  Result<bool> has_peer = fail(Code::kUnavailable, "the ledger has not been asked");
  for (bool is_retry = false;; is_retry = true) {
    const bool awaits_store = !has_peer.value_or(true);
    Result<Connection::OpenRun> opened = wait_for_answer<Connection::OpenRun>(
        [&](auto done) { connection_.open(declaration, deadline - now(), awaits_store, done); });
    if (!opened && (!is_retry || opened.error().permanent())) return opened;
    if (opened && (!opened->is_unproved || launch.has_own_run)) return opened;
    if (opened) has_peer = has_peer_in(declaration, opened->uid, launch);
    if (has_peer.value_or(false)) return opened;
    if (now() + kLookUpPeriod >= deadline) {
      return fail(Code::kUnavailable,
                  "cannot open {}: the store is down, and only it can say whether the run that "
                  "the pool knows by that name has been removed",
                  to_string(declaration.id));
    }
    std::this_thread::sleep_for(kLookUpPeriod);
  }
}

Result<bool> Writer::has_peer_in(Declaration run, RunUid uid, const Launch& launch) {
  if (!launch.has_peers) return false;
  run.id.uid = uid;
  const CheckRun question{.run = run.id, .visit = {.leaving = true, .launch = launch.key}};
  const Result<RunProgress> progress =
      wait_for_answer<RunProgress>([&](auto done) { connection_.ask(run, question, kAskTime, done); });
  return progress.map([&](const RunProgress& heard) { return heard.roll.launches.contains(launch.key); });
}

Result<Writer::Run*> Writer::open(Declaration declaration, Launch launch) {
  declaration.id.run = launch.run;
  auto checked = normalize(std::move(declaration));
  if (!checked) return fail(checked.error());
  if (launch.is_logged && follows_another_program(checked->id, {})) {
    return fail(Code::kInvalid, "another program of this job wrote {} and ended before this one began: {}",
                to_string(checked->id), kRemedyForPrograms);
  }
  if (launch.is_logged) log_program(checked->id, {});
  const Instant deadline = now() + options_.open_timeout;
  const Result<Connection::OpenRun> opened = open_in_pool(*checked, launch, deadline);
  if (!opened) return fail(opened.error());
  checked->id.uid = opened->uid;
  for (const uint64_t job : launch.jobs) tell(NoteJob{checked->id, job});
  if (launch.has_judge) launch.has_judge = note_opened_run({path_, checked->id}, {});
  Lock lock(mutex_);
  const auto known = std::ranges::find(runs_, checked->id, [](const Run& run) { return run.declaration.id; });
  Run& run = known != runs_.end()
                 ? *known
                 : runs_.emplace_back(std::move(*checked), opened->handle, std::move(launch));
  run.watch.note_in_store();
  run.was_finished = opened->is_finished;
  if (opened->is_finished) run.watch.skip_joining();
  work_.notify_one();
  if (run.watch.is_first_writer()) return &run;
  // From now on, another process that closes the run does not take itself for the last. And this one knows
  // which blocks others have saved. Until it does, it calls no block busy.
  const bool needs_seat = run.launch.seat && !run.launch.is_alone();
  await(lock, needs_seat ? deadline : std::min(deadline, now() + kAskTime),
        [&] { return !run.watch.is_joining(); });
  const std::string name = to_string(run.declaration.id);
  if (needs_seat && run.watch.is_joining())
    return fail(Code::kUnavailable, "cannot open {}: its ledger does not answer", name);
  if (run.watch.is_turned_away()) {
    return fail(Code::kInvalid,
                "another program has opened {} as rank {} of this launch, or as one of its peers: {}", name,
                run.launch.rank, kRemedyForPrograms);
  }
  return &run;
}

bool Writer::await(Lock& lock, Instant deadline, const std::function<bool()>& done, bool closing) {
  for (Instant look_up = Instant(); !closed_ && !done() && now() < deadline;) {
    if (now() < look_up) {
      progress_.wait_until(lock, std::min(deadline, look_up));
      continue;
    }
    look_up = now() + kLookUpPeriod;
    for (Run& run : runs_) {
      run.watch.caller_waits(now(), closing);
      print(run.watch.take_notices());
      if (run.watch.next_question() < work_due_) work_.notify_one();
    }
  }
  return done();
}

void Writer::work_in_background() {
  // A batch thread does not take the core from the thread that woke it, so a pinned rank returns from put().
  const sched_param no_priority{};
  pthread_setschedparam(pthread_self(), SCHED_BATCH, &no_priority);
  while (true) {
    Lock lock(mutex_);
    if (closed_) return;
    const auto next = std::ranges::min_element(runs_, {}, [](Run& run) { return run.watch.next_question(); });
    work_due_ = next == runs_.end() ? Instant::max() : next->watch.next_question();
    if (work_due_ <= now()) {
      ask_about(*next, std::move(lock));
    } else if (errands_.next_due() <= now()) {
      run_errand(std::move(lock));
    } else if (!index_questions_.empty()) {
      ask_for_index(std::move(lock));
    } else if (!copies_.empty()) {
      prepare_copy(std::move(lock));
    } else if (!parts_.empty() && !is_building_) {
      build_next_part(std::move(lock));
    } else {
      work_.wait_until(lock, std::min(work_due_, errands_.next_due()));
    }
  }
}

void Writer::ask_about(Run& run, Lock lock) {
  const CheckRun question = run.watch.question();
  lock.unlock();
  connection_.ask(run.declaration, question, kAskTime,
                  [this, &run, question](const Result<RunProgress>& answer) {
                    Lock answering(mutex_);
                    if (closed_) return;
                    const bool asleep = run.watch.answered(question, answer, now());
                    attend(run, std::move(answering));
                    if (asleep) reopen(run);
                  });
}

Result<RunProgress> Writer::progress_of(const Declaration& run) {
  const CheckRun question{.run = run.id, .visit = {.leaving = true}};
  return wait_for_answer<RunProgress>([&](auto done) { connection_.ask(run, question, kAskTime, done); });
}

void Writer::tell(const CheckRun& visit) {
  add_errand([this, visit](auto done) {
    connection_.ask({.id = visit.run}, visit, kAskTime,
                    [done](const Result<RunProgress>& heard) { done(heard || heard.error().permanent()); });
  });
}

void Writer::tell(const NoteJob& note) {
  add_errand([this, note](auto done) {
    connection_.ask({.id = note.run}, note, kAskTime, [done](const Result<bool>& stored) {
      done(stored ? *stored : stored.error().permanent());
    });
  });
}

void Writer::ask_until_answered(const RunId& about, const ListRunEnds& request,
                                const std::function<void(const Result<ListRunEnds::Reply>&)>& answered) {
  add_errand([this, about, request, answered](auto done) {
    connection_.ask({.id = about}, request, options_.open_timeout,
                    [done, answered](const Result<ListRunEnds::Reply>& ends) {
                      const bool is_final = ends || ends.error().permanent();
                      if (is_final) answered(ends);
                      done(is_final);
                    });
  });
}

void Writer::add_errand(Errands::Attempt attempt) {
  const Lock lock(mutex_);
  errands_.add(std::move(attempt), now());
  work_.notify_one();
}

void Writer::run_errand(Lock lock) {
  const auto errand = errands_.begin_attempt();
  const Errands::Attempt attempt = errand->attempt;
  lock.unlock();
  attempt([this, errand](bool is_done) {
    const Lock answering(mutex_);
    errands_.end_attempt(errand, is_done, now());
    work_.notify_one();
    progress_.notify_all();
  });
}

void Writer::reopen(Run& run) {
  connection_.open(run.declaration, 2 * kAskTime, false,
                   [this, &run](const Result<Connection::OpenRun>& opened) {
                     Lock lock(mutex_);
                     if (closed_) return;
                     const auto check_awake = [&](const Connection::OpenRun& same) {
                       return same.is_finished ? fail(closed_error(run.declaration.id)) : Result<>();
                     };
                     run.watch.reopened(opened.and_then(check_awake), now());
                     attend(run, std::move(lock));
                   });
}

void Writer::attend(Run& run, Lock lock) {
  print(run.watch.take_notices());
  const bool sooner = run.watch.next_question() < work_due_;
  lock.unlock();
  if (sooner) work_.notify_one();
  progress_.notify_all();
}

void Writer::stop() {
  std::call_once(stopped_, [this] {
    {
      const Lock lock(mutex_);
      closed_ = true;
      for (Run& run : runs_) run.watch.hang_up();
    }
    progress_.notify_all();
    work_.notify_all();
    background_.join();
    connection_.stop();
    slabs_.clear();
  });
}

}  // namespace tp

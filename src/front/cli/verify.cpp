#include "operator/verify/verify.hpp"

#include <nlohmann/json.hpp>

#include "common/pool/pool_file.hpp"
#include "common/store/open.hpp"
#include "front/cli/command.hpp"
#include "front/cli/part_option.hpp"
#include "operator/verify/report.hpp"

namespace tp::cli::verify_command {
namespace {

constexpr Duration kProgressInterval = 2s;

struct Arguments {
  std::string pool;
  std::vector<std::filesystem::path> records;
  std::vector<std::filesystem::path> reports;
  verify::VerifyOptions options;
  bool json = false;
};

Result<nlohmann::json> check(Arguments& arguments) {
  if (arguments.records.empty())
    return fail(Code::kInvalid, "give a pool and --record FILE, or --merge FILE...");
  const auto store = read_pool_file(arguments.pool).and_then([](const PoolFile& pool) {
    return open_store(pool.store, StoreAge::kMayBeCopy);
  });
  if (!store) return fail(store.error());
  const Result<load::LoadRecord> record = load::read_records(arguments.records);
  if (!record) return fail(record.error());
  const char* pieces = record->workload.has_whole_steps() ? "fields" : "blocks";
  arguments.options.progress = [pieces, next = Instant::clock::now() + kProgressInterval](
                                   uint64_t done, uint64_t of) mutable {
    if (Instant::clock::now() < next) return;
    next = Instant::clock::now() + kProgressInterval;
    fmt::print(stderr, "{} of {} {} compared\n", done, of, pieces);
  };
  return verify::verify(*record, **store, arguments.options).map([&](const verify::Findings& findings) {
    return verify::make_report(*record, arguments.options.part, findings);
  });
}

Result<> run(Arguments& arguments) {
  const auto report = arguments.reports.empty() ? check(arguments) : verify::merge_reports(arguments.reports);
  if (!report) return fail(report.error());
  fmt::print("{}", arguments.json ? report->dump() + "\n" : verify::describe_report(*report));
  if (report->at("ok") != true) return fail(Code::kCorrupt, "a promise was broken");
  return {};
}

Action define(CLI::App& app) {
  auto arguments = std::make_shared<Arguments>();
  verify::VerifyOptions& options = arguments->options;
  auto* pool =
      app.add_option("pool", arguments->pool, "The pool's folder, or a pool file; the pool need not run");
  auto* record =
      app.add_option("--record", arguments->records, "What `generate` wrote, one file for each of its parts")
          ->needs(pool);
  app.add_flag("--allow-in-doubt", options.expectations.allow_in_doubt,
               "Several faults, a cut-off rank or too little CPU excuse IN_DOUBT")
      ->needs(record);
  app.add_option("--max-stall", options.expectations.max_stall_s, "A longer stall, in seconds, breaks P6")
      ->needs(record);
  add_part_option(app, options.part, "Check this share of the steps")->needs(record);
  app.add_option("--threads", options.threads, "By default one a core")->check(CLI::Range(1, 4096));
  app.add_option("--merge", arguments->reports, "Add up the --json output of every part")->excludes(record);
  app.add_flag("--json", arguments->json, "Print the findings as JSON");
  return [arguments] { return run(*arguments); };
}

const Command command(Audience::kTesters, "verify",
                      "Check the store against a record of `generate`, promise by promise", define);

}  // namespace
}  // namespace tp::cli::verify_command

#include "helper/daemon/share_order.hpp"

#include <fmt/format.h>

#include "common/format/text.hpp"
#include "common/store/accounts.hpp"
#include "common/store/marks.hpp"
#include "common/store/owners.hpp"
#include "common/store/results.hpp"
#include "common/usage/measure.hpp"
#include "common/usage/user_settings.hpp"

namespace tp {
namespace {

constexpr size_t kMostNamedReaders = 100;
constexpr size_t kMostReaderBytes = 80;  // So that it fits a file's name when it is escaped.

Result<> check_reader(const std::string& reader) {
  if (reader.size() > kMostReaderBytes)
    return fail(Code::kInvalid, "a reader's name has at most {} bytes", kMostReaderBytes);
  return check_name("a reader's name", reader);
}

// All is checked before anything changes.
Result<> change_readers(Store& store, const std::string& folder, const ShareResults& order,
                        Printout& report) {
  Result<std::set<std::string>> readers = read_marks(store, folder);
  if (!readers) return fail(readers.error());
  std::vector<std::string> leaving;
  for (const std::string& reader : order.remove) {
    if (readers->erase(reader) > 0) {
      leaving.push_back(reader);
    } else {
      report.warnings.push_back(fmt::format("{} was not in this list of readers", quoted_text(reader)));
    }
  }
  const std::set<std::string> coming(order.add.begin(), order.add.end());
  readers->insert(coming.begin(), coming.end());
  if (order.remove.size() > kMostNamedReaders || (!coming.empty() && readers->size() > kMostNamedReaders))
    return fail(Code::kInvalid, "a list has at most {} readers; name a group", kMostNamedReaders);
  for (const std::string& reader : coming) {
    if (std::ranges::count(order.remove, reader) > 0)
      return fail(Code::kInvalid, "{} is both added and removed", quoted_text(reader));
    Admitted unused;
    if (Result<> known = check_reader(reader).and_then([&] { return add_account(reader, unused); }); !known)
      return known;
  }
  for (const std::string& reader : leaving) {
    if (Result<> done = remove_mark(store, folder, reader); !done) return done;
  }
  return add_marks(store, folder, coming);
}

// A helper that was silent may come to an order after another has carried it out, and a later one undone it.
Result<> change_readers_once(Store& store, const std::string& folder, const ShareResults& order,
                             Printout& report) {
  if (!order.changes()) return {};
  const std::string mark = fmt::format(".orders/{:016x}", order.ticket);
  const Result<bool> is_done = order.ticket == 0 ? false : has_file(store, mark);
  if (is_done != false) return is_done.map([](bool /*it_is*/) {});
  return change_readers(store, folder, order, report).and_then([&] {
    const Result<> marked = store.put(mark, {});
    return !marked && marked.error().code == Code::kNoSpace ? Result<>() : marked;  // A reader must still go.
  });
}

std::string readers_text(const std::string& owner, const std::set<std::string>& readers) {
  return fmt::format("{} (owner), the operator{}{}", owner, readers.empty() ? "" : ", ",
                     fmt::join(readers, ", "));
}

// Showing a simulation sets its folder's list too, so that what is shown is true.
Result<> show_readers(Store& store, const std::string& name, const std::string& owner, Printout& report) {
  const Result<ShutOut> shut_out = make_private(store, name, owner);
  if (!shut_out) return fail(shut_out.error());
  report.warnings.insert(report.warnings.end(), shut_out->begin(), shut_out->end());
  return named_readers(store, name, owner).map([&](const std::set<std::string>& readers) {
    report.lines.push_back(fmt::format("{}: {}", name, readers_text(owner, readers)));
  });
}

// One that fails must not leave the others open. An empty `user` stands for all.
Result<> show_each(Store& store, const ShareResults& order, const std::string& user, Printout& report) {
  const Result<std::vector<std::string>> names = list_names(store, "");
  if (!names) return fail(names.error());
  std::vector<std::string> errors;
  for (const std::string& name : *names) {
    if (order.name && order.name != name && order.name != source_of_windows(name)) continue;
    const Result<> shown = read_owner(store, name).and_then([&](const std::string& owner) {
      if (owner.empty() || (!user.empty() && owner != user)) return Result<>();
      return show_readers(store, name, owner, report);
    });
    if (!shown && shown.error().code != Code::kNotFound)
      errors.push_back(fmt::format("{}: {}", name, shown.error().message));
  }
  if (errors.empty()) return {};
  return fail(Code::kUnavailable, "these may still have their former readers, so repeat the command:\n{}",
              fmt::join(errors, "\n"));
}

Result<> check_folders(Store& store, Printout& report) {
  const std::vector<Store*> parts = store.parts();
  const auto buckets = std::ranges::count_if(parts, [](Store* part) { return part->root() == nullptr; });
  if (buckets == std::ssize(parts))
    return fail(Code::kInvalid, "the store is on S3, where the bucket's policy decides who may read");
  if (buckets > 0) report.warnings.emplace_back("On the shards that are on S3, the buckets' policies decide");
  return {};
}

// Whose simulations the order is about. Empty for all users'.
Result<std::string> user_meant(Store& store, const ShareResults& order, const Principal& who) {
  if (order.name && order.user) return fail(Code::kInvalid, "give either a simulation's name or --user");
  if (order.name) {
    Result<std::string> owner = owner_if_permitted(store, *order.name, who);
    if (!owner || !owner->empty()) return owner;
    return fail(Code::kInvalid,
                "'{}' was written with the pool's key, so the helpers' umask decides who may read it",
                *order.name);
  }
  if (!who.is_pool() && order.user.value_or(who.user) != who.user)
    return fail(Code::kDenied, "only the pool's key can name another user");
  if (order.user) return check_user_name(*order.user).map([&] { return *order.user; });
  if (who.is_pool() && order.changes()) return fail(Code::kInvalid, "give a simulation's name, or --user");
  return who.user;
}

}  // namespace

Result<std::string> owner_if_permitted(Store& store, const std::string& name, const Principal& who) {
  Result<std::string> owner =
      check_name("the simulation's name", name).and_then([&] { return read_owner(store, name); });
  if (!owner && owner.error().code == Code::kNotFound)
    return fail(Code::kNotFound, "the store has no simulation '{}'", name);
  if (owner && !who.is_pool() && who.user != *owner)
    return fail(Code::kDenied, "simulation '{}' belongs to another user", name);
  return owner;
}

Result<Printout> share_as_ordered(Store& store, const ShareResults& order, const Principal& who) {
  Printout report;
  const Result<std::string> user =
      check_folders(store, report).and_then([&] { return user_meant(store, order, who); });
  if (!user) return fail(user.error());
  const std::string folder = order.name ? readers_of_simulation(*order.name) : readers_of_user(*user);
  Result<> done = change_readers_once(store, folder, order, report);
  if (done && !order.name && !user->empty()) {
    done = read_marks(store, folder).map([&](const std::set<std::string>& readers) {
      report.lines.push_back("New simulations: " + readers_text(*user, readers));
    });
  }
  return done.and_then([&] { return show_each(store, order, *user, report); }).map([&] { return report; });
}

}  // namespace tp

#include "operator/local/own_pool.hpp"

#include "operator/admin/admin_client.hpp"
#include "operator/local/pool_folder.hpp"
#include "operator/local/process.hpp"

namespace tp::local {

// Any other failure is for the command itself to meet.
Result<> check_not_refused(const std::filesystem::path& dir) {
  PoolFolder folder(dir);
  const Result<PoolFile> pool = read_pool_file(folder.pool_file());
  if (!pool || !folder.load_settings()) return {};
  std::vector<Address> running;
  for (const int number : folder.helper_numbers()) {
    if (folder.settings.ports.contains(helper_name(number)) && folder_holder(folder.helper(number)))
      running.push_back(folder.address(helper_name(number)));
  }
  for (const Result<HelperReport>& report : AdminClient(*pool).helper_reports(running, 500ms)) {
    if (!report && report.error().code == Code::kDenied) {
      return fail(Code::kDenied,
                  "the helpers that run in {} refuse this program ({}). Stop them with `tidepool down` first",
                  folder.root().string(), report.error().message);
    }
  }
  return {};
}

}  // namespace tp::local

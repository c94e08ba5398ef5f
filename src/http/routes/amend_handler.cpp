#include <boost/asio/co_spawn.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/use_awaitable.hpp>

#include "http/formats/views.hpp"
#include "http/routes/handlers.hpp"

// As in api.cpp.
#pragma GCC diagnostic ignored "-Wmismatched-new-delete"

namespace tickgrid::http {
namespace {

constexpr Duration kLookEvery = 10ms;
constexpr const char* kStepsForCluster =
    "only a run of `up` can replace itself. For this one: (1) `tickgrid stop`, and wait for its nodes to exit; "
    "(2) `tickgrid amend --stores FOLDERS --out amended` on their data folders, with the same --drop and --add; "
    "(3) `tickgrid init --from amended --moved-from OLD --dir NEW --machines NAMES`; "
    "(4) start each `tickgrid node NEW` with an empty --data";

/// If this run has come of that very request, the request is answered as it was the first time.
AmendmentVerdict verdict_on_earlier_run(const gateway::Overview& run, const AmendmentRequest& asked) {
  const u64 hash = asked.hash();
  for (const protocol::Superseded& earlier : run.origin.value_or(protocol::Origin{}).superseded) {
    if (earlier.amendment == hash) return AmendmentVerdict::of(earlier);
  }
  throw meant_for_another_run();
}

Task<AmendmentVerdict> hand_over(const AmendmentBox& box, const AmendmentRequest& asked, const Request& request) {
  try {
    box.submit(asked);
  } catch (const UserError& error) {
    throw Problem(503, error.what());
  }
  const u64 hash = asked.hash();
  asio::steady_timer timer(co_await asio::this_coro::executor);
  while (!request.is_abandoned || !request.is_abandoned()) {
    if (std::optional<AmendmentVerdict> verdict = box.take_verdict(hash)) co_return *std::move(verdict);
    timer.expires_after(kLookEvery);
    co_await timer.async_wait(asio::use_awaitable);
  }
  box.withdraw(hash);
  throw Problem(503, "the client has closed the connection");
}

}  // namespace

Task<Response> post_amend(Services& services, const Request& request) {
  const AmendmentRequest asked{std::string(request.header("tickgrid-run")), request.body};
  if (asked.run.empty())
    throw Problem(428, "lines are numbered anew in each run, so send the status's `run` in the header Tickgrid-Run");
  const auto look = [](const gateway::Gateway& gateway) { return gateway.overview(); };
  const gateway::Overview run = co_await services.gateway.inspect(look);
  if (run.run == protocol::RunId{}) throw Problem(503, run.status.reason.text);
  AmendmentVerdict verdict;
  if (asked.run != name_of(run.run)) {
    verdict = verdict_on_earlier_run(run, asked);
  } else if (services.amendments) {
    verdict = co_await asio::co_spawn(services.condenser, hand_over(*services.amendments, asked, request),
                                      asio::use_awaitable);
  } else {
    throw Problem(409, kStepsForCluster);
  }
  if (verdict.status != 200) throw Problem(verdict.status, verdict.text);
  co_return respond_with_json(std::move(verdict.text));
}

}  // namespace tickgrid::http

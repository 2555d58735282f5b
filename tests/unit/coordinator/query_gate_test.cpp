#include "coordinator/jobs/query_gate.h"

#include <gtest/gtest.h>

#include <deque>

namespace tercet {
namespace {

class QueryGateTest : public testing::Test {
 protected:
  QueryGate::Ticket add_query(double estimated_seconds, int32_t priority = 0) {
    return gate_.add_request(
        {.is_query = true, .priority = priority, .estimated_seconds = estimated_seconds, .signal = signal_});
  }
  QueryGate::Ticket start_batch() {
    const auto ticket = gate_.add_request({});
    EXPECT_TRUE(try_admit(ticket));
    return ticket;
  }
  bool try_admit(QueryGate::Ticket ticket) { return gate_.try_admit(ticket, now_); }

  // Returns the share of 10 minutes that 64 clients get for each estimate, if the true costs are `error_factor` times
  // that.
  std::vector<double> measure_shares(const std::vector<double>& estimates, double error_factor) {
    const auto batch = start_batch();
    std::vector<std::deque<QueryGate::Ticket>> queues(estimates.size());
    std::vector<double> shares(estimates.size());
    for (const auto end_time = now_ + 600s; now_ < end_time; now_ += 50ms) {
      for (size_t index = 0; index < estimates.size(); ++index) {
        auto& queue = queues[index];
        while (queue.size() < 64) queue.push_back(add_query(estimates[index]));
        for (; !queue.empty() && try_admit(queue.front()); queue.pop_front()) {
          now_ += std::chrono::round<Clock::duration>(error_factor * estimates[index] * 1s);
          gate_.remove_request(queue.front(), error_factor * estimates[index], now_);
          shares[index] += error_factor * estimates[index] / 600;
        }
      }
    }
    for (const auto& queue : queues) {
      for (const auto ticket : queue) gate_.remove_request(ticket, 0, now_);
    }
    gate_.remove_request(batch, 0, now_);
    return shares;
  }

  QueryGate gate_;
  Clock::time_point now_;
  std::shared_ptr<ChangeSignal> signal_ = std::make_shared<ChangeSignal>();
};

TEST_F(QueryGateTest, QueriesGetTheirShareDespiteWrongEstimates) {
  for (const double error_factor : {0.5, 1.0, 4.0}) {
    for (const std::vector<double>& estimates : {std::vector{0.015}, {0.2}, {1.0}, {0.015, 0.2, 1.0}}) {
      for (const double share : measure_shares(estimates, error_factor))
        EXPECT_NEAR(share, kQueryShare / static_cast<double>(estimates.size()), 0.01);
    }
  }
}

TEST_F(QueryGateTest, DebtDelaysOnlyItsClassAndPriorityUntilTheBatchEnds) {
  const auto batch = start_batch();
  EXPECT_TRUE(try_admit(add_query(1000)));
  const auto waiting = add_query(1000);
  now_ += 60s;
  EXPECT_FALSE(try_admit(waiting));
  for (int dashboard = 0; dashboard < 20; ++dashboard) EXPECT_TRUE(try_admit(add_query(0.05)));
  EXPECT_TRUE(try_admit(add_query(1000, 1)));
  EXPECT_EQ(gate_.count_waiting_queries(), 1U);
  gate_.remove_request(batch, 0, now_);
  EXPECT_TRUE(try_admit(waiting));
}

TEST_F(QueryGateTest, ConcurrentQueriesAreChargedAtMostTheElapsedTime) {
  start_batch();
  for (const auto elapsed_time : {400ms, 2000ms}) {
    std::vector<QueryGate::Ticket> tickets;
    for (int index = 0; index < 20; ++index) ASSERT_TRUE(try_admit(tickets.emplace_back(add_query(0.001))));
    now_ += elapsed_time;
    for (const auto ticket : tickets) gate_.remove_request(ticket, 1, now_);
  }
  EXPECT_FALSE(try_admit(add_query(0.001)));
}

TEST_F(QueryGateTest, InactiveWorkDelaysNoQuery) {
  gate_.set_active(start_batch(), false);
  std::vector<QueryGate::Ticket> tickets;
  for (int index = 0; index < 6; ++index) EXPECT_EQ(try_admit(tickets.emplace_back(add_query(1000))), index < 5);
  gate_.set_active(tickets[0], false);
  const uint64_t version = signal_->get_version();
  gate_.remove_request(tickets[1], 1000, now_);
  EXPECT_NE(signal_->get_version(), version);
  EXPECT_FALSE(try_admit(add_query(1000)));  // It is not the next.
  EXPECT_TRUE(try_admit(tickets[5]));
}

}  // namespace
}  // namespace tercet

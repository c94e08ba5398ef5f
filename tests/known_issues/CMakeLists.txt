# ctest does not know of these. test_simulated.py runs them, and expects them to fail.
add_executable(known_issue_scenarios scenarios.cpp)
target_link_libraries(known_issue_scenarios PRIVATE simulated_cluster GTest::gtest_main)

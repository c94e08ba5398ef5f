file(GLOB world_sources CONFIGURE_DEPENDS world/*.cpp)
add_library(simulated_world STATIC ${world_sources})
target_include_directories(simulated_world PUBLIC .)
target_link_libraries(simulated_world PUBLIC tickgrid_protocol)

file(GLOB sources CONFIGURE_DEPENDS *.cpp checkers/*.cpp)
list(FILTER sources EXCLUDE REGEX "/main.cpp$")
add_library(simulated_cluster STATIC ${sources})
target_link_libraries(simulated_cluster PUBLIC simulated_world tickgrid_models)
set_property(SOURCE stalling_run.cpp PROPERTY COMPILE_DEFINITIONS TRACES="${CMAKE_CURRENT_SOURCE_DIR}/traces")

add_executable(simulate main.cpp)
target_link_libraries(simulate PRIVATE simulated_cluster)

if(TICKGRID_SANITIZE)
  add_test(NAME simulation COMMAND simulate --seeds 100)
  add_test(NAME simulation_with_rebuilds COMMAND simulate --seeds 20 --rebuilds)
  add_test(NAME simulation_with_rollbacks COMMAND simulate --only-replicas 1 --rollbacks --first 30001 --seeds 28)
else()
  add_test(NAME simulation COMMAND simulate --seeds 2000)
  add_test(NAME simulation_with_large_inputs COMMAND simulate --seeds 100 --large-inputs)
  add_test(NAME simulation_with_spot_stores COMMAND simulate --seeds 100 --spot-stores)
  add_test(NAME simulation_with_many_stores COMMAND simulate --seeds 60 --many-stores --log-loss)
  add_test(NAME simulation_with_branches COMMAND simulate --seeds 150 --branches)
  add_test(NAME simulation_with_log_loss COMMAND simulate --seeds 100 --log-loss)
  add_test(NAME simulation_with_rebuilds COMMAND simulate --seeds 300 --rebuilds)
  foreach(ms 10 1000 10000 60000)
    add_test(NAME simulation_with_a_period_of_${ms}_ms COMMAND simulate --seeds 30 --tick-ms ${ms})
  endforeach()
  foreach(replicas 1 2)
    set(sweep simulate --first ${replicas}0001 --seeds 100 --only-replicas ${replicas})
    add_test(NAME simulation_with_replicas_${replicas} COMMAND ${sweep})
    add_test(NAME simulation_with_replicas_${replicas}_indirect COMMAND ${sweep} --indirect)
    add_test(NAME simulation_with_replicas_${replicas}_routed COMMAND ${sweep} --routed)
  endforeach()
  # Six in eleven of the seeds above with one replica rebuild. As many more roll back.
  set(sweep simulate --only-replicas 1 --rollbacks --first 30001 --seeds)
  add_test(NAME simulation_with_rollbacks COMMAND ${sweep} 600)
  add_test(NAME simulation_with_rollbacks_and_large_inputs COMMAND ${sweep} 28 --large-inputs)
  add_test(NAME simulation_with_rollbacks_and_spot_stores COMMAND ${sweep} 28 --spot-stores)
  add_test(NAME simulation_with_rollbacks_and_many_stores COMMAND ${sweep} 17 --many-stores --log-loss)
  add_test(NAME simulation_with_rollbacks_and_branches COMMAND ${sweep} 41 --branches)
  add_test(NAME simulation_with_rollbacks_and_log_loss COMMAND ${sweep} 28 --log-loss)
  add_test(NAME simulation_with_rollbacks_indirect COMMAND ${sweep} 55 --indirect)
  add_test(NAME simulation_with_rollbacks_routed COMMAND ${sweep} 55 --routed)
  add_test(NAME simulation_3146921 COMMAND simulate --first 3146921 --seeds 1)
  add_test(NAME simulation_3000388 COMMAND simulate --first 3000388 --seeds 1)
  add_test(NAME simulation_with_spot_stores_5002384 COMMAND simulate --first 5002384 --seeds 1 --spot-stores)
  add_test(NAME simulation_with_branches_5011869 COMMAND simulate --first 5011869 --seeds 1 --branches)
  add_test(NAME simulation_6014022 COMMAND simulate --first 6014022 --seeds 1)
  add_test(NAME simulation_with_rebuilds_8000158 COMMAND simulate --first 8000158 --seeds 1 --rebuilds --large-inputs)
  add_test(NAME simulation_with_rebuilds_920004368 COMMAND simulate --first 920004368 --seeds 1 --rebuilds)
  add_test(NAME simulation_with_rebuilds_910005015 COMMAND simulate --first 910005015 --seeds 1 --rebuilds --routed)
  foreach(seed 219 342 495)
    add_test(NAME simulation_with_large_inputs_${seed} COMMAND simulate --first ${seed} --seeds 1 --large-inputs)
  endforeach()
endif()
add_test(NAME simulation_replays_alike COMMAND bash -c
  "for seed in $(seq 12); do cmp <($0 --replay $seed --messages) <($0 --replay $seed --messages) || exit; done"
  $<TARGET_FILE:simulate>)
add_test(NAME simulation_fails_if_a_fault_never_fired COMMAND bash -c
  "! output=$($0 --seeds 2 --all-faults-from 2) && grep 'never fired' <<<$output" $<TARGET_FILE:simulate>)
# This builds nothing. `make test-planted` plants them.
add_test(NAME planted_bugs_still_apply COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/planted/run.py --check)
set_tests_properties(simulation PROPERTIES TIMEOUT 3000)

# Long runs with one slow machine, judged in simulated time. They would take too long under a sanitizer.
add_executable(slow_machine_tests scenarios/slow_machine_test.cpp)
target_link_libraries(slow_machine_tests PRIVATE simulated_cluster GTest::gmock GTest::gtest_main)
if(NOT TICKGRID_SANITIZE)
  gtest_discover_tests(slow_machine_tests TEST_FILTER "-KnownIssue.*" DISCOVERY_MODE PRE_TEST PROPERTIES TIMEOUT 3000)
endif()

# Long runs of large or overloaded clusters, likewise.
add_executable(scenario_tests scenarios/blame_test.cpp scenarios/busy_cluster_test.cpp scenarios/finished_run_test.cpp
                              scenarios/bulky_work_test.cpp scenarios/full_memory_test.cpp
                              scenarios/one_core_test.cpp scenarios/refusals_test.cpp scenarios/slow_links_test.cpp
                              scenarios/starved_spares_test.cpp
                              scenarios/cut_paths_test.cpp scenarios/eviction_test.cpp scenarios/large_parts_test.cpp
                              scenarios/late_worker_test.cpp scenarios/stall_test.cpp scenarios/full_links_test.cpp
                              scenarios/replica_test.cpp scenarios/large_cluster_test.cpp scenarios/takeover_test.cpp
                              scenarios/cold_network_test.cpp scenarios/slow_spares_test.cpp
                              scenarios/stuck_saving_test.cpp scenarios/upgrade_test.cpp scenarios/reserve_test.cpp
                              scenarios/versions_test.cpp scenarios/unpaced_test.cpp)
target_link_libraries(scenario_tests PRIVATE simulated_cluster GTest::gmock GTest::gtest_main)
if(NOT TICKGRID_SANITIZE)
  gtest_discover_tests(scenario_tests TEST_FILTER "-KnownIssue.*:AThousandMachines.*" DISCOVERY_MODE PRE_TEST
                       PROPERTIES TIMEOUT 3000)
endif()
add_custom_target(test_a_thousand_machines scenario_tests --gtest_filter=AThousandMachines.* USES_TERMINAL VERBATIM)

# Lost shards that are rebuilt.
add_executable(rebuild_tests scenarios/rebuild_test.cpp scenarios/rebuild_limits_test.cpp
                             scenarios/rebuild_speed_test.cpp)
target_link_libraries(rebuild_tests PRIVATE simulated_cluster GTest::gmock GTest::gtest_main)
if(NOT TICKGRID_SANITIZE)
  gtest_discover_tests(rebuild_tests TEST_FILTER "-KnownIssue.*" DISCOVERY_MODE PRE_TEST PROPERTIES TIMEOUT 3000)
  # At some ages, a cut path has shown only with these seeds.
  foreach(seed 2 3 5)
    gtest_discover_tests(rebuild_tests TEST_PREFIX seed${seed}. TEST_FILTER "*.APathWithinTheCrewThatWasCut*"
                         DISCOVERY_MODE PRE_TEST PROPERTIES TIMEOUT 3000 ENVIRONMENT TICKGRID_SEED=${seed})
  endforeach()
endif()

# Periods from 10 ms to a minute.
add_executable(period_tests scenarios/period_test.cpp)
target_link_libraries(period_tests PRIVATE simulated_cluster GTest::gmock GTest::gtest_main)
if(NOT TICKGRID_SANITIZE)
  gtest_discover_tests(period_tests DISCOVERY_MODE PRE_TEST PROPERTIES TIMEOUT 3000)
endif()

# Stores that are lost, removed or unreadable, in a run that rests.
add_executable(custody_tests scenarios/custody_test.cpp scenarios/cold_start_test.cpp
                             scenarios/lost_founding_test.cpp scenarios/saved_copies_test.cpp
                             scenarios/dispute_test.cpp scenarios/full_disks_test.cpp)
target_link_libraries(custody_tests PRIVATE simulated_cluster GTest::gmock GTest::gtest_main)
gtest_discover_tests(custody_tests DISCOVERY_MODE PRE_TEST PROPERTIES TIMEOUT 3000)

# The scenarios again, with the recovery that `init` chooses. Two replicas never rebuild.
# The last four that are left out are in tests/known_issues/test_rebuilding_scenarios.py.
if(NOT TICKGRID_SANITIZE)
  string(JOIN ":" left_out KnownIssue.* AThousandMachines.* Replicas.* SlowLink.CarriesEachByteOfALoadAboutOnce
         Eviction.ALinkThatMakesEachTickTakeASecondIsEvictedWithinFive
         FarTooSlowLink.ThatTheGridNeedsGoesOnSavingWhileAnotherStaysEvicted
         OneCoreMachines.AFrozenMachineReceivesLittleFromRouters)
  foreach(scenarios slow_machine_tests scenario_tests custody_tests)
    gtest_discover_tests(${scenarios} TEST_PREFIX rebuilding. TEST_FILTER "-${left_out}" DISCOVERY_MODE PRE_TEST
                         PROPERTIES TIMEOUT 3000 ENVIRONMENT TICKGRID_REBUILDS=1)
  endforeach()
endif()

# The state machines of `node`, and of the supervisor of a member of etcd.
add_executable(supervisor_tests scenarios/nodes_test.cpp scenarios/etcd_members_test.cpp)
target_link_libraries(supervisor_tests PRIVATE simulated_cluster tickgrid_cluster GTest::gmock GTest::gtest_main)
if(NOT TICKGRID_SANITIZE)
  gtest_discover_tests(supervisor_tests TEST_FILTER "-KnownIssue.*" DISCOVERY_MODE PRE_TEST PROPERTIES TIMEOUT 3000)
endif()

file(GLOB world_test_sources CONFIGURE_DEPENDS world_tests/*.cpp)
add_executable(simulated_world_tests ${world_test_sources})
target_link_libraries(simulated_world_tests PRIVATE simulated_world GTest::gmock GTest::gtest_main)
gtest_discover_tests(simulated_world_tests DISCOVERY_MODE PRE_TEST)

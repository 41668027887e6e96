file(READ openapi.json openapi_text)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS openapi.json)
file(CONFIGURE OUTPUT ${CMAKE_BINARY_DIR}/generated/admin/openapi.inc CONTENT "R\"json(@openapi_text@)json\"" @ONLY)

tidegate_component(admin LINK tidegate_client tidegate_config tidegate_net tidegate_node TEST_LINK tidegate_cluster)
tidegate_test_needs_program(admin)

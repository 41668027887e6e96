tidegate_component(datapath LINK tidegate_policy absl::function_ref)

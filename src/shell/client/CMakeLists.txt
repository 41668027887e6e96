tidegate_component(client LINK tidegate_csv tidegate_http tidegate_net absl::time)

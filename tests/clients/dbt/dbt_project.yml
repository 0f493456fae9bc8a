name: grocery
profile: grocery
flags:
  send_anonymous_usage_stats: false

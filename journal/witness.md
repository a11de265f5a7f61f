# Witnesses

## Event streams

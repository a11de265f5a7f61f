# Bugs

## What the fixes cost

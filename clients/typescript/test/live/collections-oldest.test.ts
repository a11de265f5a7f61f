import { testCollections } from "./collections.js"

testCollections("tanstack-db-oldest")

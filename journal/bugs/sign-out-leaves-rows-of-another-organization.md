# A sign-out left the rows of a tab in another organization

A model's review of the offline writes at `e2cbe868` found this. Its script is `writes/sign-out-leaves-rows-of-another-organization`.

## How it showed

A user had tabs in two organizations, and signed out in one. The other stayed live, and its rows stayed in IndexedDB.

## Cause

Only tabs with the very same claims were told, and the sweep spared every owner that had a tab.

## Fix

A sign-out is announced to all tabs of the store. Those of that user erase their rows and ask for their token. The tab that signs out also erases those rows itself, since the others may be frozen. A tab that is still signed in saves again once its user signs in anywhere.

## Cost and limits

A sign-out reads the saved rows of each other owner that has a tab.

## Tests

They are in `clients/typescript/test`. `tabs.test.ts`: "signing out erases the rows of a tab in another organization".
